# A change of leader dropped the leases that the former one had granted

Found by reading, after a model tester counted 3 attempts of 1,652 remote effects that reached no poller. That run had kills, so their cause is unknown.

**Cause.** 100 ms after a change of leader, the client sends its unanswered requests to the new one. That leases nothing for another leader's grant, and its empty response completed the call. Leases in the former leader's later response then expired as failed attempts.

**Fix.** A lease request waits for the former leader. The poll gives up on it after 2.5 s, and returns leases that arrive later.

**Left.** A response is still lost with a node that is killed, or silent for 500 ms. No protocol can tell that from a poller that has crashed after its work, so the attempt must count, or `maxAttempts` would not bound the runs. The guarantees now state that.

**Cost.** A poll can wait 2.5 s for a slow former leader, as in 0.4.0.

**Test.** `PinlogClientTest#leaseRequestWaitsForTheFormerLeader`.
