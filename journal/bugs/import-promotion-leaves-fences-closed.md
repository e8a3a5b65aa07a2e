# A promotion left buckets writable in neither system

Found by a model tester of imports.

**How it showed.** The primary cut 32 buckets over after its last cut. After the promotion, their legacy writes got `PL001`, their signals got `NOT_CUT_OVER`, and the status counted no fenced bucket. A bucket that was only armed at the fence stayed closed too.

**Cause.** A promotion abandons every bucket that is not live in its cut, and the nodes reopened only the fences of buckets that were still importing. Without a live bucket they did not check the source at all.

**Fix.** The promoted cluster reopens each abandoned bucket, in the name of the cluster that installed the fence. It uses an attempt number above all others, so the old primary's importer cannot close that fence again. It never does so in its own name, where a paused check could open a bucket of a later resynchronization.

**Cost and limits.** The checks of such an import continue until `import detach` or `import resync`, also without a live bucket. The steps that the primary ran in those buckets after the cut are lost, like its other writes.

**Test.** `SourceFailoverTest#promotedClusterReopensTheFencesThatClosedAfterItsCut`.
