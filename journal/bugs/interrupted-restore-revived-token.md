# An interrupted restore left its own revoked token valid

Found by a model tester of backups.

**Symptom.** The command died during the last activation. Its token, which the backup had revoked, kept working, and a repetition failed with `Expected an empty cluster`.

**Cause.** The caller's token is written after the activation, when no partition shows an unfinished restore.

**Fix.** If every partition was activated from this backup and `restore/pending-tokens` exists, a repetition writes those and succeeds. A complete restore is still refused.

From feature level 5 the command also stores that revocation in `restore/deferred-revocation` before the activation. If it is still there 10 s after the activation, the metadata leader writes it. The delay lets a running command finish with its token.

**Cost and limits.** The token works for those 10 s, and below level 5 until the command is repeated. After that, only another token can repeat the command.

**Test.** `RestoredTokenTest.repeatedRestoreRevokesItsOwnTokenAfterTheActivation` and `nodesRevokeTheTokenOfARestoreThatIsNotRepeated`.
