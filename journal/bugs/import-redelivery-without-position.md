# Redelivered lines without a position are stored twice

Found by a model tester of connectors.

**Symptom.** Two updates that cancel out, OPEN to HELD and back, were redelivered without log positions. The workflow got four, and the cutover was verified.

**Why it stays.** A source that really made the four updates writes the same bytes, including the marker. Any importer is wrong for one of the two
sources, and a refusal would stop the correct one. Other redeliveries fail at a before-image or at the marker. Debezium always logs positions.

**Partial fix.** From feature level 3, the totals count such changes, and any leaves the cutover not verified.

**Test.** `FenceMarkerTest#changeWithoutAPositionLeavesTheCutoverUnverified`. The case `connectors/redelivered-lines-without-position.py`.

Resolved by [the rules of a cutover](../import-cutover-rules.md).
