# A timer fired before its due instant

Found by a model tester.

## How it showed

With a due time of 1.0009 s, the kit ran the timer's step at 1.000 s. Only latency hid that on a node.

## Cause

`startTimer` rounded down to milliseconds.

## Fix

Engine version 2 rounds up. The digests of version 1 cover the rounded time, and it cannot tell afterwards whether a time was rounded, so it is unchanged.

## Test

`SecondEngineVersionTest#timerIsRoundedUpExceptInVersionOne`.
