# A fault run hung before its checks

Found by `scripts/bench faults` on a busy machine.

**How it showed.** After its last fault, the run waited for nine minutes in `CliProcess.close`, although it had no such child process.

**Cause.** The thread dump showed the JDK polling a foreign process. `onExit` looks an exited process up by its PID, which the system had reused.

**Fix.** `close` waits only for a process that is alive.

**Test.** None: a test cannot choose a PID without privileges.
