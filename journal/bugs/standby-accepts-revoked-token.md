# A standby accepted tokens that the primary had revoked

**Found by** a model tester.

**How it showed.** With the primary's security directory, a revoked token created an admin token on the standby, and promoted it. A fenced primary also acknowledged a revocation that the promoted cluster lacked.

**Cause.** Revocations were restored only at the promotion, and the fence did not cover them.

**Fix.** `cluster init --standby-of` and then the standby's nodes copy them from the latest cut. A fenced partition stores a revocation, but fails the command.

**Tests.** `StandbyTokenTest`.
