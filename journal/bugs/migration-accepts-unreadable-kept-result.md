# A migration accepted a kept result that its target could not read

Found by seed 46 of the transfer simulation, and traced by a model tester.

**How it showed.** A diverged workflow was migrated, and parked again on an effect's result of the old schema.

**Cause.** The migration checked the results of future attempts. A kept result is only in the stored task.

**Fix.** A migration, and its dry run, read the stream's effects, and refuse a kept result that no converter takes to the target.

**Cost.** One more read for each migrated stream that has a pending task.

**Test.** Seed 46 of `TransferSimulationTest.fixedSeedsPassAndReachEveryFaultAndPath`
