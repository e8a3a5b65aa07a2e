# Takeovers mishandled failing views and states without a round trip

Found by a model tester of deploys.

**How it showed.** A new view that threw failed each query and reverted nothing. An old view that threw an `Error`, or a state without a round trip, refused the takeover, and a rollback reported that state as diverged.

**Cause.** The query threw before the comparison. The comparison rethrew every `Error` of the baseline. The preparation took a failed snapshot for a failed replay.

**Fix.** A query that only the new release fails returns the shadow's result and reverts the takeover. Only a timeout or an exhausted heap in the baseline fails the comparison. A state that can be encoded but not restored passes without a snapshot.

**Cost.** A takeover no longer refuses a release whose states lose their round trip. The gate still refuses it for long histories.

**What failed, and what remains.** Nothing else was tried.

**Test.** `ShadowTest` and `StateComparisonTest.baselineViewThatThrowsAnErrorHasNoResultToPreserve`.
