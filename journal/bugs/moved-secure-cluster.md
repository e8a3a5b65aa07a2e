# A moved secure local cluster used the original's keys

Found by a model tester of local clusters.

**How it showed.** After `mv`, `cluster start` failed, because the node read its keys from the old path.

**Cause.** Only `--data-dir` was replaced in the stored command.

**Fix.** `--security-dir` is replaced too, if it lay in the original directory.

**Cost and limits.** None.

**Test.** `StartCommandTest.copiedDirectoryRunsOnItsOwnFiles`.
