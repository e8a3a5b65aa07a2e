# Root causes

Each page states one cause of many [bugs](../README.md#bugs), the invariant that ends it, and its tests. A bug's own file describes the code of its time.
Bugs were assigned by their subjects, so a page can list one with a second cause. The other 93 are not assigned.

| Cause | Related bugs |
|---|---|
| [The planner inferred which release a user meant](guessed-bindings.md) | 63 |
| [Checks guessed whether a field was dropped on purpose](inferred-fields.md) | 24 |
| [Partitions and JDBC runners each decided which build was live](local-build-decisions.md) | 50 |
| [A refusal was answered before anything recorded it](unrecorded-refusals.md) | 18 |
| [A reset guessed whether two tasks were the same](inferred-task-identity.md) | 23 |
| [An import trusted a marker, a fence or a position that it had not checked](unverified-cutovers.md) | 76 |
| [A deletion missed a copy of the stream](forgotten-copies.md) | 30 |
| [A node counted as a member, or as lost, without proof](unproven-membership.md) | 14 |
| [The scan cannot prove that logic is deterministic](undetectable-nondeterminism.md) | 12 |
| [One node's clock decided a time](single-clocks.md) | 7 |
| [One application could take a whole shared resource](unbounded-shares.md) | 14 |
