# The transfer model assumed a shadow that had ended

Found by `TransferSimulationTest`, whose seed 58 took another course after unrelated changes.

**Symptom.** `BACKLOG_DRAINS` failed for an account that parked after a rollback.

**Cause.** The model was wrong. A takeover of version 1 had ended the shadow of version 3, so nothing compared a later reset. The restored release stores another unit, and throws on one of that account's credits, so it must not read that state.
The model took any unfinalized takeover for one with a running shadow.

**Fix.** The model derives from the generations which takeover was the last. After a rollback of an earlier one, it requires parking, as after a finalized one.

**Cost.** None. The product is unchanged.

**Test.** The same seeds of `TransferSimulationTest`.
