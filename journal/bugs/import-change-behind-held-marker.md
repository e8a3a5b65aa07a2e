# A change behind a waiting marker reached no stream

Found by a model tester of imports.

**Symptom.** A deploy made a change log's marker wait for the mapping check. A change that was logged during that wait did not void it:
all buckets went live, the change was quarantined, and the completed import could not be rolled back.

**Cause.** The feed stopped reading ahead as soon as a cutover was requested, and then blocked in `MarkerGate` until the approval. It also accepted a marker that an incomplete line followed.

**Fix.** `MarkerCheck` offers the marker without blocking and keeps reading. It accepts the marker only if a read that began after the approval ends at a line boundary without a change.
Voiding an offered marker ends the session, so that its approval cannot apply to a later marker.

**Cost.** A voided marker restarts the importer's session, which takes a second. A log that ends in an incomplete line delays the cutover, and the status says so.

**Test.** `DelayedMarkerTest#changeThatArrivesBeforeTheApprovalVoidsTheMarker`.
