# A cutover went live at a marker that arrived after the last abort

Found by a model tester of imports.

**Symptom.** The marker's SQL was slow, so the operator aborted and resumed the writers. The marker then reached the log. The next
cutover went live at it while the connector lagged, and was reported as verified. 50 of 50 streams lacked an update.

**Cause.** An abort [voids](import-late-marker.md) only the markers that the log holds at that time.

**Fix.** The importer stores `marker_pending` before it asks for a marker, and clears it when it holds an accepted one. The flag
outlasts an abort, a rollback, a refusal, an abandonment and a resynchronization. While it is set, the write that starts a cutover also
voids the log's markers and renews the importer epoch. A repeated request or a restart during a cutover voids nothing.

**Cost.** After such a cutover, a marker that is appended before the next `import cutover` must be appended again. That includes a
cutover that stopped at a gap. The importer's session restarts once more, and the fence lasts one metadata write longer.
The importer and the `pinlog` that starts the cutover must both be of this release.

**Left open.** A marker that arrived after the next cutover had started counted as new, until [cutover IDs](import-marker-of-another-cutover.md)
replaced this fix. These options were first rejected:

| Option | Why not |
|---|---|
| Void the first marker that follows an unanswered request | After every abort that precedes the SQL, the writers would wait for two runs of it, and a script that appends one marker would never finish |
| Compare `ts_ms` with the abort's time | The field is optional, and a database clock that is behind would void every new marker |
| A cutover ID in the marker | The complete fix, but `marker-sql` needs no cluster, and saved SQL and `{"pinlog":"fence"}` would have to be refused |

**Test.** `DelayedMarkerTest`. `ChangeLogImportTest.missingLineStopsTheCutoverUntilAResynchronization` and
`ChangeLogIdentityTest.nameThatMatchesTwoTablesIsRefused` now request the cutover before they append the new marker, with the same assertions.
