# The summary of a reset was incomplete

Found by a model tester of public bug reports of other systems.

## How it showed

Every reset reported 0 reapplied records, and 130 finished effects were listed as 100 without a sign of truncation.

## Cause

Nothing set the count, and the lists had a limit but no total.

## Fix

The planner counts the reapplied records and, from feature level 3, the omitted entries. Below that level the command says that a full list may be incomplete.

## Cost

None.

## Test

`ResetTest.finishedEffectStandsOnlyForAnEqualRequest` and `summaryCountsTheEntriesThatItOmits`
