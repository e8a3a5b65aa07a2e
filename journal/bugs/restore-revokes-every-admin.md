# A restore of an earlier backup left no valid admin token

**Found by** a model tester of recovery, before the release of the [fix](restore-revives-tokens.md) that caused it.

**How it showed.** Between two backups, an operator created an admin token and revoked `admin`. After a restore of the first with the same security directory, `admin` was revoked and its successor was not listed, so nobody could create a token.

**Cause.** The restore took the latest backup's revocations, but not the tokens that had replaced the revoked ones.

**Fix.** It takes both, so the cluster accepts the same tokens as after a restore of the latest backup. Refusing the restore was rejected: it would not help rotated application tokens. The entries of a former standby, which a shipper of 0.4.0 copies, are skipped; one of them had failed to parse as a token.

**Cost and limits.** A token that was created after the restored backup works, if the latest backup lists it. A backup without token entries is restored by name and gets no later tokens, but never revokes its caller's.

**Test.** `RestoredTokensTest`.
