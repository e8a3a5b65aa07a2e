# The workflow simulation rarely failed a finalization

Found by `WorkflowSimulationTest`, whose seeds took other courses after unrelated changes.

**Symptom.** `MISMATCH_IN_VERIFICATION` had one hit in 250 seeds, and needs two.

**Cause.** Only a closed history with a rare deposit reaches that path, and the workload left one by chance.

**Fix.** One user in ten starts by closing such a workflow. The path had 10 hits, with the same seeds and threshold.
Seed 65 then met the comparison of migrated states, which rightly refused a release with another scale: 24 units instead of 28. The model now expects that refusal, for the field `units` of a stream that it has seen migrate.

**Cost.** None. The product is unchanged.

**Test.** `WorkflowSimulationTest`.
