# One restored line repeated the rows of every stream

Found by a model tester of imports.

**Symptom.** Once a change log's missing lines were restored, 985 of 1,231 histories had a retraction and repeated rows. The final rows were exact.

**Cause.** If any restored line preceded a stored change of its stream, the importer resynchronized the whole import.

**Fix.** From feature level 5, the command `restart_stream` retracts only such a stream, and subtracts its changes from the bucket's totals and row fingerprints in the same entry. The definition stores the position after the retraction, which becomes part of that stream's request IDs, so the next pass appends its changes again. The positions are derived from the streams, so an interrupted recovery can be repeated.

**Rejected.** Appending the restored line late breaks the order of the history. Inverse changes would invent events that the source never had.

**Cost.** The log is read once more. The affected streams still have the extra records, because no history is rewritten. Above 10,000 of them, or 8 MiB of rows in one, the import is resynchronized as before.

**Why some missing changes stay unseen.** Take one source that changes a row from A to B and back, with both lines lost, and one that never changes it. They give the same log, because positions are not consecutive, and the same tables for the marker. No importer can tell them apart, and the final rows are right in both. The guarantee states this condition.

**Tests.** `ChangeLogResumeTest#restoredLinesChangeOnlyTheirOwnStream`, `ImportStateMachineTest#streamRestartsOnceAndOnlyFromTheFifthLevel`.
