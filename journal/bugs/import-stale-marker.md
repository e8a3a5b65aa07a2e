# A cutover went live at the marker of an earlier one

Found by a model tester of imports.

**Symptom.** After a refused or aborted cutover of a change log, the writers resumed, but the feed stayed at the old marker. The
next cutover went live there without a request, and 50 of 50 streams lacked a committed change.

**Cause.** Nothing tied a marker to its cutover, and `MarkerCheck` accepted one although changes followed it.

**Fix.** The progress stores `min_marker_offset`, below which markers are void. A new change after a marker raises it, and a
refusal raises it to the end of the log. `abort` and `rollback` may run on a host without the log, so they set `marker_withdrawn`,
and the importer raises the offset before it asks for a marker again.

**Cost.** A marker that is appended between an abort and the start of the next importer is void too, and must be appended again.
Each line after a waiting marker costs one lookup.

**Rejected.** Voiding a marker at any following line needs no stored state, but a connector's redelivery would then void a correct
marker. Looking the line up alone is not enough either: once it is stored, the next session takes it for a redelivery.

**Test.** `FenceMarkerTest`: a following change, an abort without an importer, and a rollback of a marker that reached half of the
buckets.
