# The Java client reports a superseded attempt to its caller

Found by `scripts/bench faults --seed 1390102820`. **Open.**

**How it showed.** Two calls failed with the retryable `ATTEMPT_SUPERSEDED`.

**Cause.** Not traced. By reading, a call whose own refusal was lost is older than that refusal when it is sent again.

**Why it stays.** The node cannot tell that refusal from the one of a later call, after which [an earlier call must not take effect](rejected-signal-is-stored-later.md). A call ID in the protocol would; it was not tried.

**Test.** None repeats it.
