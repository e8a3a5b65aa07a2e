# An interrupted reset left signals finally refused

Found by a model tester of resets.

**How it showed.** A node was killed while a reset refused its workflow's 200 pending signals. No `RESET` record was stored, but the sender recorded `SignalFailed` for those that were already refused.

**Cause.** The refusals are in the receivers' logs, and must precede the record, so that no attempt in flight is applied after it.

**Fix.** From feature level 3, a reset's refusal is revocable, and carries the log index of the last command that stored it. A sender that gets it checks, in turn with the stream's other operations, that the task is still pending. It then withdraws the refusal at that log index, and tries again. A later reset changes the index, and `fail-delivery` makes the refusal final, so a delayed withdrawal changes nothing.

**Cost and limits.** One more read for each refusal by an operator or a reset, and a new store command. A withdrawn refusal is listed until the signal's next attempt, and stays in the metric. A former owner's attempt that races with the withdrawal needed [another fix](withdrawn-refusal-became-final.md). Resuming the reset on the next owner was rejected: it could discard signals that were acknowledged since. Parking the sender during the reset was rejected, because a fault would then refuse its clients.

**Test.** `ResetTest.refusalOfAResetHoldsOnlyIfTheResetIsStored` and `DeliveryOutcomesTest`.
