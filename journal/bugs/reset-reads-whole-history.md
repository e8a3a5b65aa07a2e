# A stream's signals wait while a reset reads its history

Found by a model tester of handoffs.

## How it showed

With a million records, a signal waited 7.6 s.

## Cause

The search for the target, the replay and the plan all run in the stream's queue.

## Fix

Not fixed. Running them outside of the queue cut the wait to under 0.2 s in one run, but was undone. Signals that were acknowledged during the read then preceded the reset: `--to` and `--exact` discarded them, and a model tester showed that `--undo-signal` discarded such a signal in place of the intended one. Another attempt must fix the target when the reset starts, and keep the later signals.

## Cost

None.

## Test

`verification/known-issues/handoff/reset-reads-whole-history.py`, which is expected to fail.
