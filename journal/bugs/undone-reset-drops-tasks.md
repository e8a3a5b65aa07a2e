# Undoing a reset dropped effects and signals

Found by a model tester of histories.

## How it showed

After `--to 0` and then `--to 2`, the state waited for an effect that was no longer pending. The command did not mention it.

## Cause

The planner deleted every restored task that an earlier reset had cancelled.

## Fix

A signal that the earlier reset refused is sent again. A cancelled effect may have run and would get another idempotency key, so the reset is refused and names it; `--exact` overrides that.

## Cost

Such an undo needs a decision of the operator.

## What failed

Rejected by reasoning: applying refusal events at the earlier reset's position gives several events the same generated IDs. Applying the effect's failure event needs its handler process inside the reset, and was not built.

## Test

`ResetTest.undoingAResetSendsItsRefusedSignalAgainOnce` and `undoingAResetNamesTheEffectThatItCancelled`
