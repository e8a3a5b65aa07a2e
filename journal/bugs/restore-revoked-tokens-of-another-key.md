# A restore revoked tokens of another key

Found by a model tester of membership.

**Symptom.** After the restore of a backup of 0.2.0 nodes, a token of the new security directory got 401, because the backup listed its name as revoked.

**Cause.** The revoked names did not identify their key, which nodes of 0.2.0 do not report.

**Fix.** The manifest holds the content of the backup's own token and the SHA-256 of its signature. The target signs that content and returns the hash, and the names are revoked unless the hashes differ.

**Cost and limits.** A target of an earlier release returns no hash, so the names are revoked there.

**Test.** `RestoredTokenTest.revokedNamesOfAnotherKeyAreNotRestored`.
