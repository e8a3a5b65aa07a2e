# A restore reported success on a cluster in use

Found by a model tester of operations.

**How it showed.** A secured cluster was restored at feature level 2, written to and finalized. A second restore of that backup exited 0, and restored no stream.

**Cause.** adcf234b took missing token entries for an interrupted restore, but a complete restore below level 3 writes none.

**Fix.** A restore with token entries stores `restore/pending-tokens` before the activation, and deletes it in the command that writes its caller's token. Only that key lets a repetition resume after the activation.

**Cost and limits.** Two more metadata commands in the restore of a secured cluster.

**Test.** `RestoredTokenTest.revocationSurvivesARestoreOntoNodesWithTheSameKey`.
