# A divergent follower of a grown cluster was never rebuilt

**Found by** a model tester, who changed a head of one follower in a cluster that had grown from 3 to 12 nodes.

**How it showed.** The follower logged that no majority agrees, and kept its state. When the other two voters were drained, it led, answered without an acknowledged record, and copied its state to both new replicas.

**Cause.** Hashes travel in heartbeats, and two followers close their unused connection. The follower made a scrub due, but only on itself, and only a leader starts one. Nothing kept it from leading.

**Fix.** A replica that differs from any peer is disputed until a majority decides.

- It dials every voter, and names the group in its heartbeats.
- It yields leadership. While an undisputed voter is caught up, it exports nothing, and a leader does not count it as caught up, which is the one test of every planned transfer, move and split.
- A replica repeats a peer's question whose hash differs from its own. Otherwise only a restarted replica saw the difference, which could be the intact one.
- A difference without a majority is stored in `scrub-undecided`. The leader starts a scrub at once, with doubling intervals, and only a majority's hash for every slot, or an import, ends the dispute.

A leader is disputed only after 6 s without a majority, because it could otherwise yield to the divergent follower before that has noticed.

**What remains.** A replica answers before its hash is compared ([why](../write-hashes.md#what-no-check-can-prevent)). If every running voter is disputed, one of them leads: a bug that differs on every node must not stop a group for good.

**Test.** `DivergenceTest#thirdVoterDecidesAnEarlierDifference`.
