# Memory seemed to keep rising under expiry

Found by a model that read [the one-hour runs](../reclamation.md#results).

**How it showed.** Resident memory rose from 1,104 to 1,246 MiB in an hour, with heap limits of 1 GiB.

**Cause.** No leak was found: the JVM enlarges its heap toward the limit. One run with smaller heaps and native memory tracking, on three shared cores, was stopped after 28 minutes: `scripts/bench retention --nodes 1 --heap 256m --rate 2000 --intervals 14 --interval-seconds 120 --warm-up-seconds 10 --closed-after-seconds 20`.

| MiB | Minute 2 | Minutes 10 to 28 |
|---|---|---|
| Resident memory of store and worker | 581 | 705 to 746; first 720, last 707 |
| Committed heap of the store | 70 | 198 to 206, from minute 12 |
| Other tracked memory of the store | 199 | 202 to 206, from minute 12; last 202 |
| Other tracked memory of the worker | 137 | 136 to 137 |
| Live heap of the store | 37 | 51 to 54 |
| Live heap of the worker | 41 | 40 |

**Fix.** None. The known issue is removed.

**Cost and limits.** Tombstones are permanent, so their filters and indexes grow until [their budget](../../docs/internals/storage.md#memory). The run did not reach that budget, and is too short to exclude a leak of a few bytes for each workflow.

**Test.** None.
