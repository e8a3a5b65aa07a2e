# Why the store keeps the code

## Problem

The reference user deploys 30 times a week and has runs that last eight months. That leaves about 1,040 logic versions with open runs at any time, and each history must keep replaying to the same decisions. Somebody has to keep 1,040 versions of code runnable.

## Options

The facts about other systems come from reading their documentation and issue trackers. We ran none of them.

| Option | Who does it | Why not |
|---|---|---|
| One worker fleet or endpoint per version | Temporal's pinned versions, Restate, DBOS | At two processes per version for availability, that is 2,080 mostly idle processes. Temporal Cloud allows 100 versions per deployment by default, which this user would fill in under four weeks. Restate discourages handlers that last months for this reason. Those processes also cannot all sit beside the data. |
| One fleet, with version branches in the source | Temporal's patching, Azure Durable Functions | Up to 1,040 branches that people maintain by hand, around shared helpers and libraries that change under all of them. A patch release of Temporal's TypeScript SDK changed replayed child workflow IDs. |
| Restart each run on the new version from explicit state | Temporal's continue-as-new | Does not reach a run that sleeps for months. We keep the idea as an explicit migration. |
| Store declarative definitions | Zeebe | The right place for the logic, but it pins only the model. Camunda users reported running processes that picked up the newest decision table. We also want plain Java. |
| Store content-addressed JARs, and load many in one worker | Chosen | |

## Consequences

- A version costs a class loader while it is in use, and a file otherwise. Its libraries and resources are pinned with it.
- Every worker can run every version, so ownership follows partition leadership and rehydration is local.
- Code that never changes can never get a library fix. So a release may take over a version, but only by reproducing every stored digest (`takeover.md`). Temporal leaves replay testing to the user, on a sample.
- The cluster executes user code, so it runs in a worker process apart from the replicas, and a release is trusted.
- A deployment of 1,040 versions is about 42 kB (40 bytes each, computed). Keeping every generation whole would put about 22 MB in the metadata group, growing quadratically. A generation record therefore holds only the assignments that it replaced, and `rollback --to` folds them.
- Manifests are stored beside the deployment, so planning a deploy loads one JAR, not 1,040.
