# A restore revoked its own token

Found by a model tester of backups.

**How it showed.** The backup had the revocation of a token named `admin`. A restore with a token of that name stopped halfway.

**Cause.** The fix for revived tokens wrote every revocation before the records.

**Fix.** The entries of the caller's token are written last, in one command. The token list names its caller.

**Cost and limits.** If the restore is interrupted just before that command, [the nodes revoke the token](interrupted-restore-revived-token.md).

**Test.** `RestoredTokenTest.restoreRevokesItsOwnTokenLast`.
