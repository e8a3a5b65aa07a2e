# Stuck projectors stopped every application

Found by a model tester of limits and access.

**Symptom.** Three projections in an endless regular expression, on 64 partitions, made every step of another application fail, and blocked the deploy of their fix.

**Cause.** Each stuck call keeps a carrier thread, and there were more of them than the watchdog adds.

**Fix.** The row projectors of one release run at most one call per core, and at least four. A fix is another release, with its own permits.

**Cost.** Once that many calls are stuck, the release's other projections wait too. Converters and merges for reads have no such bound.

**Test.** `ProjectorPermitsTest`.
