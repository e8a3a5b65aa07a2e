# An unrelated hotfix undid a ramp's fix of a handler

Found by a model tester of restarts and ramped handlers. It was a regression of 587e58d8, and was never released.

**How it showed.** Version 2 ramped with a fixed handler and a new signal. A hotfix of version 1 backported only the signal, and version 2 ran the faulty handler again.

**Cause.** A handler's fingerprint covers the `permits` list of its sealed event type, so `PreferredHandlerPlanner` counted the signal as a change of the handler.

**Fix.** The planner compares fingerprints without `permits` lists. Stored manifests are unchanged. `computeHandlerFingerprint` does not fit, because it omits a fix in a request's constructor.

**Still open.** A hotfix of other code that the handler reaches, such as a new enum constant, undoes the ramp's fix too, which 0.2.0 does not: `verification/known-issues/restarts/hotfix-of-shared-code-undoes-ramped-handler.py`.

**What failed.** Letting a version that ramps above 0% keep each handler that it changed disagreed with `RolloutPropertyTest`'s model of that rule after a takeover's reversal. Seed 142 needs the ramp's state at each later deploy. In seed 634, the version keeps a handler that a later deploy would have replaced without the takeover. That attempt is unfinished.

**Test.** `ManifestCatalogTest.analyzedHandlerIgnoresANewSignalButCoversItsRequestConstructor`.
