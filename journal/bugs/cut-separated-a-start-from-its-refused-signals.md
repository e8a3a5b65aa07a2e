# A cut could separate a refused start from the signals behind it

Found by a model, by reading. No restore has shown it.

**How it would show.** A backup has the sender's record of a start's `PARENT_CLOSED`, but not the receiver's refusals of the [signals behind it](refused-start-left-orphan.md). After a restore, the first of them starts the workflow without a parent.

**Cause.** A cut that includes an outcome includes the refusals of that delivery only.

**Fix.** After it has refused those signals, the sender repeats the start's refusal. That stores nothing, but a cut's hold reports it, so the outcome depends on it.

**Cost and limits.** One more command for each such start. A cut can still have the start's refusal without the sender's close, if a later step closed it. A start signal then creates the workflow, as after any other refusal.

**Tests.** `ChildTest#nestedStartIsRefusedAgainAfterTheSignalsBehindIt` and `PartitionBackupsTest#holdReportsTheRepeatedRefusalOfANestedStart`.
