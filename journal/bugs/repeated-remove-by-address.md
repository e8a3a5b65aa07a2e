# A repeated `cluster remove ADDRESS` failed

Found by a model tester of the operator's tools.

**Symptom.** The second command got `NOT_FOUND`.

**Cause.** The map kept only the IDs of removed nodes.

**Fix.** From feature level 3, it keeps the addresses of the last 128.

**Cost.** Each delta of the map carries them.

**Test.** `NodeRemovalTest`.
