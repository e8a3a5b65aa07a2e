# `projection wait` succeeded for an unapplied record during a change of type

Found by a model tester of connectors.

**How it showed.** The command reported a record of the new type as applied, although the new projector had rejected it.

**Cause.** The client accepted the lag of the live build, which reads the previous type.

**Fix.** The status names the deployed type while the rows are of another, and a wait for a record of that type lasts until the switch.

**Cost.** One field in each response.

**Test.** `BlockedRebuildTest.recordOfTheNewTypeIsNotAppliedBeforeTheSwitch`
