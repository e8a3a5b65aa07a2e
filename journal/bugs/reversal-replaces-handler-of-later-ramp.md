# A reversal replaced the handler of a later ramp

Found by `RolloutPropertyTest`, at seed 17689.

**How it showed.** In the planner: a takeover changed a handler, a ramp deployed its own again, and a later deploy repeated the takeover's. The reversal then gave the ramping version the reverted code.

**Cause.** `PreferredHandlerPlanner` compared the later deploy with the code before the takeover, although the ramp had overridden that change.

**Fix.** A handler that was ramped after the takeover, and that is still preferred, stays so.

**Cost.** None.

**Test.** `RolloutPropertyTest` pins the seed.
