# Concurrent simulations deadlocked in class loading

**Found by** a run of `TransferSimulationTest` that stopped using CPU time.

**How it showed.** Four carriers were blocked. One waited for a JAR's monitor, which no thread in the dump held, while it loaded `Uninterruptibles` in `ProcessThreads.runUntilParked`. The others waited for that class.

**Cause, from that dump.** The carrier's own virtual thread had just blocked on a monitor. The JVM passes a free monitor to a waiting virtual thread, which only that carrier could run.

**Fix.** The code of that wait runs once in a static initializer, so it loads nothing later.

**Tests.** None: the race needs the first contention of a JVM. It was seen once.
