# Polls leased effects that no poller got

Found by a model tester.

**How it showed.** 16 pollers drained 3,000 effects of 80 kB without a fault. Up to 604 reached no poller, and failed when their leases expired.

**Cause.** While a connection's share of `responses` was full, the dispatcher replaced every large response with `UNAVAILABLE`. The leases were already stored, and the retry leased other effects.

**Fix.** `ResponseAdmission` drops a response only if a repeat has the same one. A lease request [reserves](../request-admission.md) its grant's size first, or is refused before it leases. A repair's response loses only its state, which the client then queries.

**Cost.** A poll that finds no memory within 1 s wastes its grant. The partition offers those effects again within a second, and a rate limit has spent its tokens.

**Tests.** `ResponseAdmissionTest`, `RequestAdmissionTest.everyLeaseReachesAPoller`
