# A search omitted workflows that could not be indexed

**Found by** reading the indexer.

**How it showed.** A row whose view or replay failed had no values, so even a `consistent` search omitted its workflow with status 200. Only timeouts were retried, and they were recognized by their message.

**Cause.** "The field has no value" and "the value is unknown" had one representation.

**Fix.** Every failure to compute a row is stored in the row, whatever its cause, with an entry that orders it by its retry time. A search fails if such a workflow passes its filters, unless the caller allows an incomplete result.
The entries replace the list in the index's progress, which was limited to 1,000 streams. Splits and deletions treat them like any other entry.

The same mistake was in queries: a replay that lacked time or memory counted as a divergence, so a release that a rollback had withdrawn could answer. `HistoryReplayer.isDivergence` now decides that for both.

A model tester then found a row with the new release's result while an unfinalized takeover changed it, and the query gave the shadow's. `RowComputer` now compares the two as a query does, and a finalization computes the rows again.

**Cost and limits.** One workflow whose view throws fails the searches of its type until it is fixed, deleted or filtered out.

**Tests.** `SearchTest#searchFailsWhileAWorkflowThatMayMatchHasNoRow` and `FailedRowsTest`.
