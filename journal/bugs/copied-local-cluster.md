# A copy of a local cluster ran on the original directory

**Found by** a model tester of the operator's tools.

**How it showed.** `cluster start --data-dir COPY` exited 0, and a deletion there destroyed the original's stream. `cluster stop` on a copy stopped the original.

**Cause.** `cluster.json` has absolute paths, which were used as stored.

**Fix.** `LocalCluster.loadNode` resolves each node's directory in the given one.

**Cost and limits.** The copy keeps the original's ports, so only one of them runs at a time. A `--security-dir` keeps its stored path.

**Test.** `StartCommandTest#copiedDirectoryRunsOnItsOwnFiles`.
