# A node of 0.1.0 skipped the checks of migrations and takeovers

**Found by** model testers of the operator's tools and of unconfirmed leads.

**How it showed.** With one of three nodes on 0.1.0, a migration dropped a field without `--drop-field`, and a takeover that turned 8 into -8 was accepted and finalized.

**Cause.** Each partition's worker makes these checks, and 0.1.0 has none. Only the filters of a migration were gated.

**Fix.** At feature level 1, `DeployClient` refuses a migration, a takeover, a patch and a finalization while a node is of 0.1.0 or does not answer. The check cannot be in the coordinator, which may be the old node.

**Cost and limits.** Those operations wait for the last node's upgrade. A node that returns to 0.1.0 while one of them runs, and a command of 0.1.0 or 0.2.0, are not covered.

**Test.** `StoredDataTest#firstLevelRefusesWhatANodeOfUnknownBuildWouldNotCheck`.
