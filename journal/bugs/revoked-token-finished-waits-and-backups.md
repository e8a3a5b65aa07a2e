# A revoked token finished its waits, and made backup requests

The first was found by a model tester, and the second by a model's design review.

**Symptom.** A signal's wait returned a reply that was sent after `token revoke` had returned. A node whose copy lacked a revocation accepted every backup request, including the permanent fence.

**Cause.** The token was checked only before a wait. Backup requests run on the node, and so skipped the group's check.

**Fix.** `Dispatcher` checks again before it answers a wait, and has the group confirm the token of a backup request.

**Cost.** One read barrier for each backup request with a token.

**Tests.** `SecuredClusterTest#waitReturnsNothingThatFollowsTheRevocationOfItsToken`. `OperationRulesTest` sends every operation with a token that only its group knows as revoked. It also showed that a rollout on a fenced primary waited until its timeout, and that is now refused at once.
