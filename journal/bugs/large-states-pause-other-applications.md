# One application delays another on few cores

Found by `scripts/bench isolation` and `scripts/audit`. **Still open** on crowded cores; the delay by large states is shorter, and was halved again by a [share of the pauses](../isolation.md#a-share-of-the-collectors-pauses).

## How it showed

Beside `LARGE_STATES`, another application's timers were 1.4 to 1.6 s late in three audits, against a limit of 1 s. Other faults miss the limits on four cores or one
([figures](../../docs/performance.md#isolation)); those were not traced again after [the earlier work](../isolation.md).

## Cause

The worker's garbage collections. In a trace, the slow steps had sent their appends within milliseconds, and then waited while the worker was paused.
Young collections took 0.1 to 0.6 s, because `-XX:G1NewSizePercent=30` kept G1 from shrinking the young generation while large states survived in it.
Promoted copies of these states also filled the heap every few seconds, and full collections took 0.3 to 1.1 s.

## Fix

That option is removed. Alternating runs of `isolation --faults LARGE_STATES --seconds 6 --size-percent 20` at 6dd0379c with the trace, on 8 cores:

| Worker options | Worst step, ms | Worst timer, ms |
|---|---|---|
| Before | 899, 1,071, 1,537 | 703, 1,000, 1,475 |
| G1's default minimum (chosen) | 588, 700, 694 | 579, 936, 586 |
| `-XX:MaxTenuringThreshold=15` instead | 788 | 1,277 |

At full size on a steady machine, [three of three runs](../fault-runs.md#traced-runs-before-030) then passed on 8 cores and one of three on 4; 0.2.0 passed none.
**The audit still fails**: with five nodes on 8 cores, a timer was 1,389 ms late. Applications still share the heap. Only a process for each would end that.

## Cost

The option had reduced a [takeover's pauses](../takeover.md) from 4.2% to 2.8% of the time; that takeover was not measured again.
The median peak of `scripts/bench failover` was 1.07 times that of 0.2.0 at 6dd0379c, and 0.95 times at c4962935, in [six runs each](../fault-runs.md#traced-runs-before-030).
That suggested a cost of a tenth, but other changes landed between them, and the second machine was busier.
In [later runs](../fix-costs.md), that ratio was 0.96, and 1.02 for `scripts/bench steps`, both within the variation between runs.

## Test

The command above. No test in CI shows it, because only a time differs.
