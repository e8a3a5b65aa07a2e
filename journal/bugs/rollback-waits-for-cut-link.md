# With one link cut, a rollback stayed half applied

Found by a model tester of the promises.

**How it showed.** The link between the metadata leader and a partition's leader was cut. The rollback did not end, and new workflows started on the withdrawn version. Listings of applications failed on one node.

**Cause.** A follower refused a worker request for a group without naming the leader, because it looked the group up by slot. A client selects a relay only from that address.

**Fix.** `StepHost.createNotLeaderResponse` also takes the group.

**Cost.** None.

**Test.** `FanOutTest.followerNamesTheLeaderWhenItRefusesAWorkerRequest`
