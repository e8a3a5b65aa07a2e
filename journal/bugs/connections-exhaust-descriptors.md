# Idle connections stopped every node

Found by a model tester of overload.

**Symptom.** With a limit of 4,096 open files, 4,200 idle connections made each node exit.

**Cause.** The listener accepted without limit, and a log that cannot open a file is fatal.

**Fix.** `ConnectionLimiter` gives clients three eighths of the limit. A new connection displaces the oldest silent one, so peers can still connect.

**Cost.** Clients past the limit are disconnected, including a restarting worker.

**Test.** `PortListenerTest`.
