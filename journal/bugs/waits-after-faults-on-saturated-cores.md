# The audit and the fault benchmark wait for over 2 s

Found by `scripts/audit` and `scripts/bench faults`. **Still open**; one cause is fixed.

## How it showed

Five nodes and their clients share 8 cores. Writes waited 2.1 to 4.8 s with a quorum, mostly just after a power failure or during a rolling upgrade ([runs](../fault-runs.md#traced-runs-before-030)).
The wait that the audit reports for a drain began before the drain: it is the preceding power failure's backlog.

## Cause

A temporary trace timed each state and round trip of every slow batch. During the audit's faults, the cores were 2% idle, and compilers used 17% of them.
Each round trip from a worker to its store then takes 0.1 to 0.9 s, so a wait is the sum of these parts:

| Part | Time in the slow batches and calls that were read |
|---|---|
| Detection and election, after a pause | 0.75 to 1.2 s |
| Acquisition, after a power failure | 0.1 to 0.9 s; up to 1.6 s with two handoffs in a row |
| The application's batch window, which starts at 8 batches in a new worker | Up to 2 s |
| State load | 0.1 to 0.8 s |
| Logic, for a backlog of 240 to 290 requests of one stream | 0.15 to 0.8 s |
| That backlog's appends and lookups | Four to seven round trips |

Some of those round trips were needless. A batch can hold a request ID twice, as a retry in a later round or as another signal. The next round executed it again,
the store refused that round's whole append, and a lookup and another execution followed.

## Fix

After each commit, `StepBatch` answers the pending steps that have one of its request IDs. A retry gets the original response, and any other use goes to a lookup.

Each row has eight power failures under the audit's load, with the change on in every second one. The figures are the longest waits with a quorum, in seconds.

| Change | Without | With | Kept |
|---|---|---|---|
| That fix | 4.8, 3.4, 4.6, 2.2 | 4.5, 2.2, 2.3, 3.0 | Yes. Of the batches with ten requests or more that took over 1 s, 41 of 219 had a refused append after a commit, and then 1 of 199. The gain in latency is within the noise |
| No batch windows | 2.8, 1.9, 2.5, 3.6 | 3.5, 2.5, 2.3, 1.9 | No: no clear gain, and isolation needs them |

In the first row, both runs of 2.2 s needed 36 s instead of 18 s to become `healthy`, and waits count only from then. That was not traced.

Not tried: answering a later round's rejections without another lookup, and a larger first window.

## Cost

A map of a round's request IDs, only if steps remain after it.

## Test

`FailoverBacklogTest#reusedRequestIdOfTheSameBatchIsNotAppended` and `#retryOfAnEarlierRoundNeedsNoAppendAndNoLookup`.
`scripts/audit --seed 20270108` and `scripts/bench faults --seed 637249765` are expected to fail P6 on 8 cores.
