# Concurrent downloads exhausted a restarted worker

Found by a model tester of limits and access.

**Symptom.** With 16 releases of 50 MB, no workflow ran for 90 s after a restart.

**Cause.** Downloads took no permit, and a JAR is in memory about three times until it is loaded.

**Fix.** The worker asks for the size first. JARs in transit share a ninth of the heap, and the largest leaves room for small ones. Downloads for handler processes and archives count too, until they are complete.

**Cost.** One more request for each load, and large releases load one at a time.

**Test.** `ReleaseCacheTest.downloadsLargeJarsOneAtATimeWithoutDelayingASmallOne`.
