# A patch succeeded without the release of a concurrent deploy

Found by a model tester of rollouts.

**Symptom.** A pipeline deployed while `release patch` copied the earlier releases. Both succeeded, and the new release, whose handler was bound for every version, kept the faulty library.

**Cause.** The command listed the releases once, and the coordinator applied that list to whichever generation was current later. A concurrent rollback, takeover or patch had the same effect.

**Fix.** The plan of a patch is refused if a release of the current generation is not in the patch, and has another copy of a library that the patch changes. The coordinator decides that from the JARs, so it also holds for a client of 0.4.0. An expected generation would have needed a new client, and would have refused unrelated rollouts. The command also lists the releases again until it has copied them all, so the refusal is rare.

**Cost.** The coordinator loads the releases that the patch skips.

**Test.** `PatchCoverageTest`.
