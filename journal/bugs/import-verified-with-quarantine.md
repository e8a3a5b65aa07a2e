# An import was verified although a change was quarantined

Found by a model, by reading.

**How it showed.** A change followed a marker's approval. `import cutover` failed, but the status was `COMPLETED` and `verified`.

**Cause.** `verified` covered only the checks before the cutover.

**Fix.** It is false while a change is quarantined. The import still completes: the other streams need their `ImportCompleted` steps, and a bucket whose workflows have appended cannot be rolled back.

**Cost.** None.

**Test.** `ChangeLogImportTest#changeAfterAnAcceptedMarkerIsQuarantined`.
