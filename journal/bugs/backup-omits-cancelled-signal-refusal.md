# A backup omitted the refusal of a concurrent `cancel-task`

Found by a model tester of the fix that stores that command's request ID.

## How it showed

With a paused backup command, a restore had 217 of 241 refusals.

## Cause

The backup looked up the sender's record by the task's request ID, but it now has the operator's.

## Fix

Without such a record, the backup scans the sender's later records for the task, as it did after a reset.

## Cost

One scan for each refusal that is made during the backup and has no record under the task's request ID.

## Test

`LateRefusalsTest.selectsARefusalThatHasTheRequestIdOfAnOperator`
