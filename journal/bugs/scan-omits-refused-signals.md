# The scan omitted the classes of refused signals

Found by a model tester of histories, by reading.

**How it showed.** A method that reads the clock passed the scan if only `SignalRefusal.findSignal` instantiated its class.

**Cause.** The analysis follows a virtual call only into classes that reachable code instantiates.

**Fix.** `RefusedSignals` adds the class literals of such calls, and the classes of their fields. It reaches only the constructor that a codec calls, because another may read the clock on behalf of a client.

**Cost.** One more pass over the reachable instructions; not measured.

**Test.** `DeterminismScanTest.scansOnlyTheReachableCodeOfARefusedSignal`.
