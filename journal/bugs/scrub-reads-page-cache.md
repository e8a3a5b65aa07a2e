# A scrub missed damage under cached blocks

Found by a model that reviewed the handling of disk faults.

**Symptom.** By reading: a scrub verified the page cache's copy of a run, a manifest, the node file or a JAR.

**Cause.** Only the log was read with `O_DIRECT`.

**Fix.** Runs, manifests and node files are verified with `O_DIRECT`, which leaves the cache to the queries. A JAR is evicted first.

**Cost.** A daily scrub reads cached runs from the disk once, within its rate limit.

**Test.** `RunStoreDamageTest.scrubFindsDamageUnderCachedBlocks`, on a model of the cache. No real device was damaged.
