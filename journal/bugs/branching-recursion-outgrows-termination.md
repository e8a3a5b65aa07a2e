# A branching recursion outgrew its termination

Found by a model tester of field reports.

**How it showed.** Each `TERMINATE` child started two more. After the root's cancellation, the number of open workflows kept growing.

**Cause.** A termination passes a level slower than a start. Even one that catches up follows the child's first step, which has decided the next starts. The [limit on the depth](termination-did-not-stop-children.md) ends only a single chain.

**Fix.** From feature level 5, a start at the third or a later level of nested `TERMINATE` children waits while an ancestor's termination is on its way to the sender (`AncestorTerminations`). Once the sender has closed, the receiver refuses the start with `PARENT_CLOSED`. The wait makes the termination catch up, and the refusal ends the recursion.

**What failed first.** The search for a closed ancestor reads upwards while the termination moves downwards, so they passed each other, and the search found neither a link nor a pending termination. The tree then grew from 400 to 3,210 workflows for 12 s. A closed workflow on the path now counts too. On three shared cores, a tree of 4,993 then gained no workflow from 2 s after its cancellation, and had closed after 20 s.

**Rejected.** A budget that a parent divides among its children would refuse wide trees. Storing the root in each link misses the cancellation of an inner workflow. A priority for terminations does not reach other partitions.

**Cost and limits.** Such a start reads its sender's head, and each worker reads the active ancestors about once a second. An ancestor that does not answer within 1 s delays the start by that, and counts as running. Each refused start and its termination are listed as refused deliveries. The first two levels of children are unchanged.

**Tests.** `ChildTest.nestedStartWaitsForAnAncestorsTerminationAndIsThenRefused` and `closedAncestorDelaysNoStartThatItsTerminationCannotReach`.
