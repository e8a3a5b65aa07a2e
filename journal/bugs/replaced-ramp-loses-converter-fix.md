# A second ramp dropped the first ramp's fix of a converter

Found by a model, from reading the planner.

**How it showed.** In the planner: the current release had no upcaster, and a ramp supplied its fix. A ramp of a higher version without the upcaster made the oldest release its supplier again.

**Cause.** `SupplierPlanner` ranked every supplier above the start version as a withdrawn release.

**Fix.** Such a supplier keeps its rank, unless it is a paused ramp or an outdated JAR deploys its converter. A withdrawn release already ranks last.

**Still open.** If the current release has the converter too, the first ramp never supplies it, and the current release's code stays in use. No rule is right for both meanings of these commands: the second ramp may succeed a correct one, or replace one whose converter is faulty. Preferring the replaced ramp would give its converter to versions that never ran it, as in `withdrawn-converter-supplies-again.md`. The case is `chains/replaced-ramp-loses-unused-converter.py`.

**Cost.** To withdraw a converter that a ramp supplies, roll the ramp back, pause it before the next one, or deploy the converter.

**Test.** `SchemaCompatibilityTest.replacedRampKeepsSupplyingAConverterUnlessItIsPausedOrRolledBack`.
