# A refused nested start left an orphan

Found by a model tester of the fixes.

**How it showed.** A grandchild started a `TERMINATE` child, signalled it, and completed. The start got `PARENT_CLOSED`, and the signal then started the workflow without a parent, so it stayed open.

**Cause.** The [fix for branching recursions](branching-recursion-outgrows-termination.md) refused only the start.

**Fix.** Before it records that refusal, the sender stores it in the receiver's partition for each of its signals that wait behind the start, up to its next start of that ID. The sender is closed, so that list is complete, and a crash repeats the step. If the receiver exists, it gets the signals, as after `ALREADY_EXISTS`.

**Rejected.** Accepting a start that has signals behind it would let a recursion that signals its children outgrow its termination.

**Cost and limits.** One read for each such start, and one read and one write for each refused signal. After any other refusal of a start, a later start signal still creates the workflow.

**Tests.** `ChildTest.signalsAfterARefusedNestedStartReachOnlyAnExistingWorkflow` and `TesterTerminationTest.signalAfterARefusedNestedStartStartsNoWorkflow`.
