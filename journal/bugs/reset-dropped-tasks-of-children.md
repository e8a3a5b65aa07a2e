# A reset dropped a close policy, a child's start or a child's outcome

Found by a model tester of tasks.

**How it showed.** A completed parent's pending close policy was refused by a reset that left it completed. `--undo-migration` refused a start whose schema version differed, and kept its link. It also ended a link whose outcome a version without a `ChildHandler` had only recorded. None needed a flag.

**Cause.** The planner never counted `LINK_CLOSED` as a link's own outcome. It matched a link and its start separately, although the link's hash omits the schema version. It took an outcome without an event for one that the restored logic ignores too.

**Fix.** A restored state that has completed owns the `LINK_CLOSED` record and its delivery. A link and its start match only together, and a pending start with another schema version unlinks both. An outcome that another logic version has stored without an event leaves the link to the operator. The pending close policy of a discarded child is named, and a discarded child that has the position of a restored one has the selector `child:POSITION:INDEX:discarded`.

**Rejected.** Requiring equal bytes of a start that has been delivered would detach a running child whenever a migration is undone. Adding the schema version to the hash would change digests.

**Cost.** Some resets need one more flag.

**Test.** `ResetExhaustiveTest.everyResetKeepsOrNamesEachChild` resets each history of up to eight records with a start, its outcomes, a close, a migration and an earlier reset.
