# A reset reversed two signals to one receiver

Found by a model tester of resets.

**How it showed.** After `--undo-signal Mute`, the reapplied step for "Oslo" sent its signal after the stored one for "Paris", so the receiver ended with the old address.

**Cause.** A new signal has the position of the `RESET` record, a stored one keeps its own, and deliveries are ordered by position.

**Fix.** `SignalOrder` compares, for each receiver, the order of the restored state's decisions with the order of delivery. The reset fails with `CONFLICT` if they differ; a refused signal does not count. Signals that an earlier reset cancelled are sent again in their original order.

**Cost and limits.** The operator must use `--to` and repeat the later inputs, also if the two signals commute. Refusing the later signal and sending it again was rejected: it is impossible once that is applied, which can happen until the receiver stores the refusal.

**Test.** `ResetPlannerTest.signalThatWouldArriveAfterItsSuccessorFailsTheReset`.
