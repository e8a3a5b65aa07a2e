# An interrupted restore left its own revoked token valid

Found by a model tester of backups.

**Symptom.** The command died during the last activation. Its token, which the backup had revoked, kept working, and a repetition failed with `Expected an empty cluster`.

**Cause.** The caller's token is written after the activation, when no partition shows an unfinished restore.

**Fix.** If every partition was activated from this backup and `restore/pending-tokens` exists, a repetition writes those and succeeds. A complete restore is still refused.

**Cost and limits.** The token works until the command is repeated.

**Test.** `RestoredTokenTest.repeatedRestoreRevokesItsOwnTokenAfterTheActivation`.
