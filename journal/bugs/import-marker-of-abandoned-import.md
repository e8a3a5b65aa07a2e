# A new import went live at a marker that another marker followed

Found by a model tester of markers.

**Symptom.** A log had the markers of an abandoned import's two cutovers, and lacked an update between them. A new import went live at the first, as verified.

**Cause.** With [cutover IDs](import-marker-of-another-cutover.md), only a marker with the same ID superseded another.

**Fix.** Any later marker supersedes one without an ID. That one belongs to a first cutover, so the later one cannot be of an earlier cutover.

**Cost.** None.

**Test.** `DelayedMarkerTest#markerOfAnotherImportSupersedesOneWithoutAnId`.
