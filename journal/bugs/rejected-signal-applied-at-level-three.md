# A rejected signal was applied later, until `finalize-upgrade`

Found by a model tester.

## How it showed

A withdrawal waited in a paused node. Its retry on another node was rejected. After a deposit the node continued, and the withdrawal was stored. 0.3.0 prevented that.

## Cause

0.4.0 replaced the [attempt fences](delayed-attempt-outlives-refusal.md) by stored refusals, which need level 4.

## Fix

At level 3, the leader fences workflow requests again, with the wire fields of 0.3.0, so both releases protect each other's attempts. It admits one attempt at a time, which replaces the wait for overlapping ones. A relay and a local first attempt now continue a request's age.

Remembering the refusal in the worker was simpler, but at level 3 a rejected request ID must stay usable. Refusing every write for 2 s after a pause misses a node that is cut off.

Unlike 0.3.0, an admitted attempt is not bound to its term, and only workflow requests are fenced. Level 3 performs no rollout on this build, and a deletion checks its target first.

## Cost

10 bytes in each batch. At level 3, one more round trip for the first writes on a connection and after an election.

## Test

`RefusalFenceTest`, `PauseDetectorTest` and `ThirdLevelRefusalTest`
