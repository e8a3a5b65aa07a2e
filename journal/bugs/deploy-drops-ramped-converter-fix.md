# A deploy that passed a ramp dropped the ramp's fix of an upcaster

Found by a model tester of suppliers and markers.

**How it showed.** Version 2 ramped the fix of version 1's upcaster, and version 3 had none. Five dollars were stored as 50 cents. It was a regression of the fix in `withdrawn-converter-supplies-again.md`.

**Cause.** The planner ranked the last current release first, and treated a passed ramp like a withdrawn version.

**Fix.** The release of a ramp that a deploy passes precedes the last current release, as if the ramp had completed first.

**Cost.** It caused `passed-ramp-revives-faulty-converter.md`. For a ramp that another ramp replaced, see `replaced-ramp-loses-converter-fix.md`.

**Test.** `SchemaCompatibilityTest.deployThatPassesARampKeepsItsConverter`. `SupplierSimulation.checkConverter` expected the faulty order, and now expects the passed ramp's code.
