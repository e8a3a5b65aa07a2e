# A timer that its own step replaced fired

Found by a model tester of deploys.

## How it showed

A step started one timer name twice, and the first due time had passed at the commit. The first event was stored, and its record deleted the second timer.

## Cause

`TaskScanner` offered every due decision of a committed record. Both timers have one ID and position, so `isTaskPending` accepted the replaced one.

## Fix

`TaskTable.listCreatedTasks` returns only the tasks that the records leave pending. The scanner, the test kit and the reset planner share that table.

## Cost

One map for each append that creates tasks. Not measured.

## What failed

Rejected by reasoning: comparing due times in `isTaskPending` misses two timers with one due time.

## Test

`TimerOrderTest.timerThatItsOwnStepReplacedDoesNotFire`
