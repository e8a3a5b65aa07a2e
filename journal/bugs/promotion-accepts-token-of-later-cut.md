# A promoted cluster accepted a token that it did not list

Found by a model's reading of the standby's tokens.

**How it showed.** The standby of a restored primary copies tokens from the latest cut. After the promotion of an earlier cut, such a token worked, and could be neither listed nor revoked.

**Cause.** The copies under `token/primary/` counted forever.

**Fix.** They count only until the promotion, which has restored the records of its own cut by then.

**Cost and limits.** The later token is refused, like every other write after the cut.

**Test.** `AccessCacheTest`.
