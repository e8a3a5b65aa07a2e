# An overloaded leader reported a delay of 0.5 s

Found by a model tester.

## How it showed

A restarted one-core node took a partition back while one application's code was interpreted. Steps waited up to 6.7 s, and `pinlog_queue_delay_seconds` mostly stayed at 0.49.

## Cause

The admission queue forgot a dispatched request after 500 ms, and the only other term was a mean over all applications. Any delay after the gain of a partition counted as inherited, until it had once been low.

## Fix

The delay is the largest median of an application's last successful answers. A stream gives one sample a second, so hot streams and looping logic do not raise it. That alone still left 2.2 s, because the worker
answered nothing for a second. So 16 streams without any later answer count with their age. A partition from a leader without a delay inherits none.

With four nodes and the load on four cores, and 600,000 iterations for each step, the worst steps were 2.6, 2.5 and 2.8 s before, and 1.8 s twice afterwards. In a third round, the node declined the partition.
400 seeds of `scripts/simulate --load` pass.

## Cost

The median sorts 32 numbers for each active application, ten times a second. Slow commits of steps without a caller no longer count as a delay.

## Test

`AdmissionQueueTest.delayIsThatOfTheSlowestApplicationAlthoughItsCallsHaveLeftTheWindow` and the two after it, and `SlowMachineTest.returnedPartitionThatHadNoBacklogAndOverloadsTheNodeIsShedWithoutAStandby`
