# A ramping JAR's fix of a shared handler did not run for a type that the ramp added

Found by a model tester of deploys.

**How it showed.** The plan took `refund` over for its handlers, but the oldest handler of `claim` ran. Conversely, a hotfix of the current release did not reach a version that ramped above 0%.

**Cause.** The worker derived the order of the handlers from the routing. The added type's version is its start version, so the current release came first.

**Fix.** [The same rule](paused-ramp-runs-older-handler.md) as for a paused ramp. From feature level 3, `Deployment.preferred_handlers` stores its result if the routing and the suppliers imply another.

**Cost.** If a ramp and a later hotfix both change a handler, the ramping version loses its own change until the next `deploy --ramp` that changes anything. The plan says so. Below level 3 the order stays that of 0.2.0, whose coordinator would copy the field without updating it.

**Test.** `HandlerPlanningTest.fixOfASharedHandlerReachesAStreamTypeThatARampHasAdded`, `hotfixReachesARampingVersionFromTheThirdLevel` and `RolloutPropertyTest`.
