# Slowed takeovers, cutovers and cold nodes wait for over 2 s

Found by the benchmarks, the fleet's schedule and the audit. **Still open, and mostly without a new attempt.**

| How it showed | Cause | Attempt |
|---|---|---|
| Two takeovers that were slowed to three minutes: 3.2 and 7.5 s | Unknown. They filled 71 and 74 GB of an 80 GB disk | None: no machine at hand had that much free space to spare |
| A new cluster's first minute, and restarts of one-core nodes | Compilation | [Earlier ones](../leadership-standby.md). Not measured again |
| A write to an imported entity in the audit: 2.0 to 2.3 s | Not traced alone. The [cores were saturated](waits-after-faults-on-saturated-cores.md) | That bug's fix did not remove it |
| The first signal after a cutover in `FleetScriptTest`: 2,073 ms over three attempts, at 75% CPU use | Not traced | None |
| The audit's legacy writers stayed stopped for 120 s | Below | The audit is fixed, the product is not |

## A marker without an ID

The audit answered `source.fenceRequestPath` with `{"pinlog":"fence"}`, which was enough for 0.2.0. It also abandons imports, and
[later cutovers skip such a marker](import-linked-log-accepts-void-marker.md), because it might be a void one. The cutover then waited without end.
Accepting the marker could lose updates, so any such program must now read the `cutoverId`.

The audit's source reads it before it stops its writers, and appends another marker if the ID changes. Its checks and limits are the same.
With seed 20270108, no change log was cut over in two runs before, and three were in one run after.

## Test

`scripts/audit`, `scripts/bench deploy --preparation-seconds 180`, `scripts/bench restart` and [`scripts/fleet`](../../docs/fleet.md).
