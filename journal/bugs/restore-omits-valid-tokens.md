# `token list` omitted working tokens after a restore

Found by a model tester of upgrades.

**How it showed.** After the restore of a backup of 0.2.0 nodes with the same security directory, a token worked but was not listed.

**Cause.** Those nodes give a backup no token entries, and the manifest listed only the revoked names.

**Fix.** The manifest lists the valid tokens too, and a restore creates their records if the target has the same key.

**Cost and limits.** The records show the restore as their creation. The command of 0.2.0 or 0.1.0 writes no token into a backup, and a token is only a signature, so nothing can list those. Refusing unlisted tokens would lock every client out after such a restore. Nodes of those releases cannot prove their key, so a restore onto them creates no record.

**Test.** `RestoredTokenTest.revocationSurvivesARestoreOntoNodesWithTheSameKey`
