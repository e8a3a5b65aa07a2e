# An unrelated hotfix undid a ramp's fix of a handler

Found by a model tester of restarts and ramped handlers. It was a regression of 587e58d8, and was never released.

**How it showed.** Version 2 ramped with a fixed handler and a new signal. A hotfix of version 1 backported only the signal, and version 2 ran the faulty handler again.

**Cause.** A handler's fingerprint covers the `permits` list of its sealed event type, so `PreferredHandlerPlanner` counted the signal as a change of the handler.

**Fix.** The planner compares fingerprints without `permits` lists. Stored manifests are unchanged. `computeHandlerFingerprint` does not fit, because it omits a fix in a request's constructor.

That was not enough: a new enum constant undid the fix too. So a version that ramps above 0% keeps each handler that it changed, as in 0.2.0, and the plan says so. A model tester showed that its changed libraries must count too. A reversal repeats the later deploys without the takeover.

**Cost.** A hotfix of such a handler must be merged into the ramping JAR.


**Test.** `ManifestCatalogTest.analyzedHandlerIgnoresANewSignalButCoversItsRequestConstructor`, `HandlerPlanningTest.rampingVersionKeepsAHandlerThatItChanged` and `RolloutPropertyTest`.
