# The ramp of a rebuilt JAR undid a converter's hotfix

Found by `RolloutPropertyTest`, at seed 19893 of its suppliers.

**How it showed.** In the planner: a rebuilt JAR ramped a withdrawn version, a hotfix changed an upcaster, and a deploy without it passed the ramp. The ramp's old upcaster ran again.

**Cause.** The version stayed on its first release, but the baseline was stored for the rebuilt JAR.

**Fix.** `RampConverters` stores it for the release that serves the ramped version.

**Cost.** None.

**Test.** `SchemaCompatibilityTest.hotfixPrecedesARampWhoseVersionHasStayedOnAnEarlierJar`. `SupplierSimulation` recorded the code in use when a release was first deployed, and now does so when its ramp begins.
