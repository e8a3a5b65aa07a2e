# An unrelated abandoned import voided a later import's first marker

Found by a model tester of markers.

**How it showed.** The import of a complete log waited for another marker, because an import of another file and table had been abandoned.

**Cause.** [The earlier fix](import-marker-ends-abandoned-log.md) compared neither paths nor tables.

**Fix.** Another import counts only if it has read the same path or a table of the same name, and has not completed on that log.

**Cost.** A moved log is not distinguished from another source's log with an equally named table, so both need a marker with an ID.

**Test.** `DelayedMarkerTest#abandonedImportOfAnotherSourceVoidsNoMarker`.
