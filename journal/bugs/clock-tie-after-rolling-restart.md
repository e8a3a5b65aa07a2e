# One wrong clock and a rolling restart stop the steps of two nodes

Found by a model tester of recent fixes. **Open.** It is the cost of [the refusal in a tie](tied-clock-stores-wrong-time.md).

**How it showed.** One of two nodes returned 120 s ahead, and the cluster stayed healthy. After the other's restart, 0 of 12 signals were accepted.

**Cause.** A tie is decided by a node's last majority, which its restart loses.

**Why it stays.** Neither node then knows which clock is right. Undoing the refusal would store wrong close times, by which a policy deletes. Passing the last majority from node to node was not tried.

**Test.** The case `uploads/rolling-restart-stops-steps-in-clock-tie.py`.
