# A cutover went live at the marker of an aborted one

Found by a model tester of imports.

**Symptom.** The marker's SQL outlasted an `import abort` and the start of the next cutover, while the connector lagged. That cutover was
reported as verified, and every stream lacked an update.

**Cause.** Markers were voided by their [offset](import-marker-after-last-abort.md), so one that arrived late enough counted as new. So did a redelivered `pinlog.fence` message.

**Fix.** The write that starts a cutover gives it a random ID if the import has had a cutover, an abort or a rollback. Only a marker with
that ID is valid, and no other supersedes it. `marker-sql` takes the ID from `--cutover-id` or the cluster. This replaces `marker_pending`.
The first cutover has no ID: no earlier one can have left a marker, and 0.2.0 documents saved SQL and logs that end with their marker.
Such a marker declares that the writers have stopped, and no ID could show that they resumed without an abort.

**Cost.** After an ended cutover, saved SQL and `{"pinlog":"fence"}` are skipped. Without a cluster, `marker-sql` warns, and took 3.2 s.
The importer and the `pinlog` that starts the cutover must both be of this release. No state machine changes.

**Test.** `DelayedMarkerTest#markersThatArriveDuringALaterCutoverAreVoid`, and `#unrequestedMarkerThatFollowsAnAbortIsVoid`, which replaces a test that expected
that marker to be accepted. Tests that complete a second cutover now append its ID, with the same assertions.
