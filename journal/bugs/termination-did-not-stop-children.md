# A termination waited behind a failing signal, and could not stop a growing chain

Found by a model tester of field reports.

**How it showed.** A `TERMINATE` child kept running after its parent's close, because an earlier signal made its logic throw. A chain in which each child started another grew four times as fast as it was cancelled.

**Cause.** A termination is a delivery, and waited for its route. A level of termination takes two commits and a scan, and a level of starts takes one commit. Even a termination that catches up comes after the child's first step, which has decided the next start.

**Fix.** The child [refuses the signal](termination-overtook-repairable-signal.md) on which its logic throws. From feature level 5, a child's link to its parent stores its depth among `TERMINATE` children, and a start beyond 1,000 is refused.

**Rejected.** Looking for a closed ancestor before each start costs a read for each level, in other partitions. A limit for all policies would refuse a workflow that hands over to a successor for years.

**Cost and limits.** A child that starts children reads up to two of its records for each such step. A recursion in which each child starts several [needed that search after all](branching-recursion-outgrows-termination.md).

**Tests.** `ChildTest.terminationEndsAFailingSignalButNotTheStart` and `onlyAChainOfTerminatedChildrenHasALimit`.
