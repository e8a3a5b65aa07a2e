# A leader without a worker kept its partitions

Found by a model tester.

## How it showed

One fsync took 0.9 s on both followers, and then the leader's worker was paused: steps waited 5.7 s. With both followers draining, they waited for the whole pause of 9 s.

## Cause

Raft transfers to no follower that avoids leadership, as one does for 6 s after a slow fsync. The policy's fallback applied only if no voter was warm, and accepted no draining one.

## Fix

Each node reports whether it can serve. A leader that cannot transfers to the best caught-up voter that can, after giving Raft 300 ms if one is warm. A draining leader no longer passes a partition to a node that cannot serve.

## Test

`LeadershipPolicyTest.leaderThatCannotServeTransfersToTheBestVoterThatCan`, for every pair of follower states
