# A keyed rebuild stalled while clients appended

Found by a model tester of projections.

**How it showed.** With rows of 10 KB and about 280 appends/s, version 2 was not ready after 45 s, and `error` was empty.

**Cause.** The [bound on a page's bytes](projection-pages-unbounded-in-bytes.md) kept one page size for both builds. The pending build halved it, and the live build's small page doubled it before the next attempt.

**Fix.** Each build has its own page size.

**Cost.** None.

**Test.** `ProjectionExactnessTest.pendingBuildDividesItsPagesWhileTheLiveBuildAdvances`
