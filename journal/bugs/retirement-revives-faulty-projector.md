# `release retire` replaced a fixed fallback projector with its faulty predecessor

Found by a model tester of suppliers and markers.

**How it showed.** Version 3 fixed version 2's projector, both were withdrawn, and version 3 was retired. A payment added 1070 instead of 107 to keyed rows and JDBC tables.

**Cause.** A retirement compared only the code of converters.

**Fix.** It is also refused if an event of the retired fallback projector would pass to a projector with another fingerprint.

**Cost.** The fingerprint covers the whole projector, so a change for another event also counts. Deploy a projector that reads the events first.

**Test.** `SchemaCompatibilityTest.retirementReplacesAFallbackProjectorOnlyWithTheSameCode`
