# A stream's signals wait while a reset reads its history

Found by a model tester of handoffs.

## How it showed

With a million records, a signal waited 7.6 s.

## Cause

The search for the target, the replay and the plan all run in the stream's queue.

## Fix

`ResetPlans` reads a long history outside of the queue, and catches up until 256 records remain. The target is fixed when the reset starts, and every later input is reapplied. A reset that would lose one fails instead. With a million records, no signal then waited 0.2 s.

A first attempt only moved the reading, and was undone. Signals that were acknowledged during the read then preceded the reset: `--to` and `--exact` discarded them, and `--undo-signal` discarded such a signal in place of the intended one.

## Cost

Those signals are first decided on the state that the reset replaces, like the later signals of any undo. A history of 257 to 10,000 records is read once more, for its size.

## Test

`ConcurrentResetTest`.
