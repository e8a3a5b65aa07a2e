# A failover at 70% of the peak load waits for over 2 s

Found by `scripts/bench failover`. **Not reproduced on this build, but not fixed either.**

## How it showed

1.6, 4.9 and 13.8 s in three runs. The host withheld CPU time during the last.

## Cause

Two of three nodes serve [65 to 75% of the peak](../failover-backlog.md), so at 70% any further loss of capacity becomes a growing backlog.

On a machine with steady CPU time, [six runs](../fault-runs.md#traced-runs-before-030) of this round's builds stayed within 1.9 s, but so did five of six runs of 0.2.0.
So the machine explains the difference, not a fix. A pause cost 0.9 to 1.2 s. The two longest waits, 1.5 and 1.8 s, came 10 to 15 s after
a killed node had been started: the cluster served 43,000 to 46,000 steps/s for two seconds, of 50,000 and 56,000 offered, and once 27,000.
The miss of 0.2.0 followed such a drop just before its kill. These drops were not traced; other benchmarks shared the disk.

## Fix

None. [The earlier attempts](../failover-backlog.md#after-the-new-step-path-three-changes-without-a-gain) gained nothing.

## Test

`scripts/bench failover`, which can fail on a slower or shared host.
