# An unrelated hotfix undid a ramp's fix of a handler

Found by a model tester of restarts and ramped handlers. It was a regression of 587e58d8, and was never released.

**How it showed.** Version 2 ramped with a fixed handler and a new signal. A hotfix of version 1 backported only the signal, and version 2 ran the faulty handler again.

**Cause.** A handler's fingerprint covers the `permits` list of its sealed event type, so `PreferredHandlerPlanner` counted the signal as a change of the handler.

**Fix.** The planner compares fingerprints without `permits` lists. Stored manifests are unchanged. `computeHandlerFingerprint` does not fit, because it omits a fix in a request's constructor.

**Test.** `ManifestCatalogTest.analyzedHandlerIgnoresANewSignalButCoversItsRequestConstructor`.
