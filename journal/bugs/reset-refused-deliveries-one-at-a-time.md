# A reset refused its pending deliveries one at a time

Found by a model tester of tasks.

**How it showed.** A reset of 10,000 pending deliveries took 13 s, during which the workflow's signals waited. A deploy or a failover restarted it.

**Cause.** Each refusal waited for its own commit.

**Fix.** 256 refusals are in flight at a time. Their order does not matter, because no later signal of a route is sent while the reset occupies the stream.

**Test.** `ResetTest.resetRefusesPendingSignalsConcurrently`.
