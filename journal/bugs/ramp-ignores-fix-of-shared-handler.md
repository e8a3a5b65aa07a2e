# A ramping JAR's fix of a shared handler does not run for a type that the ramp added

Found by a model tester of deploys.

**How it showed.** The plan took `refund` over for its handlers, but the oldest handler of `claim` ran.

**Cause.** The added type's version is its start version, so the current release's handler comes first.

**Fix.** Not fixed, and no change was tried.

**Test.** `verification/known-issues/handlers/ramp-ignores-fix-of-shared-handler.py`, which is expected to fail.
