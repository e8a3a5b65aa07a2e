# A scrub exited with 0 without having read everything

**Found by** a model tester.

**How it showed.** A corrupt block in the upper half of a partition survived a scrub during which the partition split. A corrupt cluster ID file passed a scrub, and then stopped its node at the next start.

**Cause.** The command read the map once, and a child links its runs without reading them. No scrub covered the cluster ID file.

**Fix.** A group's report has its slots after the scrub. The command reads the map until it shows no wider range for any scrubbed group, scrubs the new groups, and repeats. Reading the map just once more would miss a split that is applied but not yet published.
A scrub rewrites the cluster ID file, and so does a start if it holds no valid ID and the data directory has one. A start still refuses another valid ID, which may mean a wrong volume, and a file longer than an ID, which may be someone else's.

**Tests.** `ScrubCommandTest`, `ClusterInitializationTest#corruptClusterIdFileIsRewrittenByAScrubAndAtAStart`.
