# A standby accepted a token that its restored primary refuses

**Found by** a model tester of the standby region.

**How it showed.** A token that was created and revoked after a backup promoted the standby of the restored cluster, and was valid afterwards.

**Cause.** A restored cluster refuses the tokens that it does not list. Its standby copied only revocations, and no revocation of that token existed.

**Fix.** The standby of such a primary copies its tokens' records to `token/primary/`, and then `token/listed-only`. Those keys are separate because a revocation changes a record, and the promotion copies only missing keys.

**Cost and limits.** A new token of such a primary works on the standby only after about 6 s.

**Test.** `RestoredTokensTest`.
