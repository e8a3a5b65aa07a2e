# One failed handoff made a worker repeat those of all applications

Found by the transfer simulation, when it got a fourth application.

**How it showed.** In 5 of 14 seeds, a rollout stayed in `ROLLOUT_HANDING_OFF` after all faults had ended. In the seed that was examined, no worker finished acquiring its partitions. It has not been seen on real processes.

**Cause.** A worker sends the handoffs of a partition's applications together. If one failed, it discarded the others' results and sent all of them again. A replica that admits only some at a time, as a simulated one with 4 KiB of pending proposals may, then fails every round.

**Fix.** The worker keeps each successful handoff until its round completes, and uses it if the store still has its epoch and deployment.

**Cost.** None.

**Test.** `OwnershipTest.acquiresEveryApplicationIfTheStoreAdmitsOneHandoffInEachRound`, and `TransferSimulationTest`.
