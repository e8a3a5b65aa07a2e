# A drain stalled while one link was cut

**Found by** a model tester, who cut the link between two of four nodes and drained a third.

**How it showed.** Four of six replicas remained after 75 s, although every group had a quorum.

**Cause.** Only the leader sends to a learner, and nothing moved the leadership away from a node that could not reach it. The script still failed once that was fixed: a leader reads the latest map before each step, and could not reach the metadata leader either.
It failed a third time because a metadata follower reported only to its leader. With that link cut, it counted as unreachable, was no target, and after the repair delay as failed.

**Fix.** Every voter connects to its groups' learners, and reports those that it reaches. A leader that has lacked such a connection for 3 s transfers to a voter that has one, and the preferred leader gets the group back only when it reaches the learner or the move has ended.
Trying each voter in turn would need no report, but would move the leadership without end for a learner that is down.

A node that cannot reach the metadata leader now sends its map requests through a metadata follower, after a timeout of 3 s. A metadata follower sends its reports through the other replicas.

**Cost.** A connection from each follower to the learner during a move. A node of an earlier release reports nothing, so it gets a moving group back only after the move.

**Test.** `UnreachableLearnerTest`, `MapRelayTest`, `ControlTreeTest`.
