# A projection skipped events that it could not convert

Found by a model tester of projections.

**How it showed.** At a lag of 0 and without an error, a projection lacked a whole batch whose upcaster also returned an event that the projector's release did not know. It also lacked the events whose upcaster `rollback --park` had suspended, or `--bind KEY=none` had removed.

**Cause.** An event without a route counted as ignored unless the projector consumed its own name. A renaming or splitting converter makes that test wrong.

**Fix.** One predicate, `ConversionRoutes.mayConvertTo`, decides for the stored event and for each result: an event is ignored only if no sequence of converters, runnable or not, leads to a consumed name. From feature level 5 the binding table keeps the targets of each unbound converter. At every level, the deploy check refuses a removal that would stop a projection of any application. A worker that has just lost its last partition, and with it the other applications' converters, now converts nothing.

**Rejected.** Only comparing the routes before and after a plan misses archived histories, which count toward no logic version, and projections that are added later.

**Regression.** A model tester found that a faulty upcaster between two existing events could no longer be removed, so a projection stayed stopped or miscounted. A removal now records no target that the logic for new streams reads directly beside the source. Exempting every withdrawn converter would have brought the skipping back for a renaming that was rolled back.

**Cost.** A projection stops where it used to skip. Rows that have skipped records stay wrong until a rebuild, and nothing stored tells which those are.

**Test.** `ConversionTest#projectorIgnoresOnlyWhatCannotConvertToItsEvents`, `UnavailableConverterTest`.
