# Unrelated deploys used up a parked effect's attempts

Found by a model tester of effect attempts, handlers and reversals.

## How it showed

After three deploys, an effect that had run once had four failed attempts. The fixed handler's first exception was final.

## Cause

Each resumption that applied the kept result and parked again stored a higher count.

## Fix

The refusal of a kept result stores the count that it had.

## Cost

None known. The attempt that produced the result still counts.

## Test

`TaskTest.keptResultThatParksTheStreamAgainUsesNoAttempt`
