# An import went live at the marker of another import's aborted cutover

Found by a model tester of markers.

**How it showed.** A second import of a log completed as verified, without an update that followed the first one's abort. The first was abandoned only after the second had started, or `import resync` had reused its name.

**Cause.** [The earlier fix](import-marker-ends-abandoned-log.md) tested only for the phase `ABANDONED`, and only when the import was created.

**Fix.** The request for a cutover decides, and counts every abort, rollback and refusal of [a related import](unrelated-import-voids-marker.md). A definition keeps the configurations of its former logs.

**Cost.** A new field, `former_log_configurations`, which an earlier release's `import resync` does not write.

**Test.** `DelayedMarkerTest#importSkipsTheMarkerOfAnotherImportsAbortedCutover` and `#importSkipsTheMarkerOfAnAbandonedImportWhoseNameWasReused`.
