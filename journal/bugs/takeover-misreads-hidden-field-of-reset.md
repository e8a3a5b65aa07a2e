# A takeover misread a field that a reset had stored

Found by a model tester.

**How it showed.** A takeover changed the unit of a field outside the view. A workflow without a reset then paid 100 cents, and one with a reset paid 10.

**Cause.** A replay starts from the state in a `RESET` record. The takeover compared only digests and views, and neither had shown that field yet.

**Fix.** The preparation and the finalization compute each reset again. A field refuses the takeover if the new release computes another value than its predecessor, and another than it reads from the record, unless `--accept-change` names it. [The journal](../result-invariants.md#a-takeover-that-misreads-a-stored-state) has the options.

**Cost and limits.** A preparation reads one more record of each migrated or reset stream. Each reset is repeated in every takeover and finalization, which reads and replays its history again; that was not timed. A fix of a hidden field that a reset has stored now needs the flag once. A migration's state [followed](takeover-misreads-hidden-field-of-migration.md).

**Test.** `ResetTakeoverTest`
