# A reset repeated an effect that moved to another step

Found by a model tester of resets.

**How it showed.** A wrong `Hold` deferred a payment from `Approve` to `Release`. After `--undo-signal Hold`, the payment ran again under a second idempotency key.

**Cause.** The planner paired requests only within one stored record.

**Fix.** It keeps the stored requests that no restored step adopts. The reset fails with `CONFLICT` if a new request goes to the recipient of one of them, or equals one of an undone record. A refused signal does not count.

**Cost and limits.** Two requests that are really independent also fail the reset; `--to` and `--exact` remain. The planner holds one hash for each unpaired request.

**Test.** `ResetPlannerTest`.
