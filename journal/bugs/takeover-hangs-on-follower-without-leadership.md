# A takeover never ended if a follower that led no partition got a reset or migrated stream

Found by a model tester. The [shares of a slow leader](../takeover-tail.md) had caused it.

**How it showed.** On three nodes with one partition, the preparation stopped at about 11,200 of 12,000 streams, without a failure or a log line.

**Cause.** The check of a stored state took the deployment from a led partition, so such a follower retried the stream without end. The leader resumed the share after 10 s, but without the follower's uncheckpointed streams. The next, unchanged report was therefore ahead, and stopped the leader again.

**Fix.** A replica's job reads the deployment of the replayed partition. Uncheckpointed streams stop the leader once for each share, and only a later checkpoint extends its wait or stops it again. Each wait thus advances the share by a page, or is the last.

**Cost.** One more query for each share with such a stream. If a replica needs over 10 s for a page of 256 streams, the leader replays beside it.

**Test.** `ReplicaReplayTest#followerThatLeadsNothingChecksTheStateOfAReset` and `#leaderFinishesBesideAReplicaThatIsAheadWithoutACheckpoint`.
