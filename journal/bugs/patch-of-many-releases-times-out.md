# A patch of many releases timed out, and committed a minute later

Found by a model tester of rollouts.

**Symptom.** A patch of 60 releases failed with `UNAVAILABLE` after 30 s. It committed a minute later, and a rollback meanwhile undid the last deploy instead.

**Cause.** The first poll scanned, analyzed and replicated every release before it stored the rollout, and that work outlived its caller.

**Fix.** Each poll does about a second of that work, and reports the count of releases. The plan then needs no JAR. A patch whose client has left therefore never starts.

Storing the rollout first was the other option. It needs a phase without a plan, which a coordinator of 0.4.0 cannot resume, and it would block hotfixes for minutes.

**Cost.** A new coordinator repeats the scans. The plan's analyzed manifests are cached, in up to 32 MiB.

**Test.** `PatchPreparationTest`.
