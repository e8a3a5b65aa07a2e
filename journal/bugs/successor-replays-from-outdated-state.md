# A new leader replayed from an outdated state instead of the snapshot

Found by a model tester of failovers.

**Symptom.** A workflow of 300 KB, with 20 signals a second of 25 ms each, waited 13 to 22 s after its leader was killed. With 240 KB, which no successor follows, it waited 0.3 s.

**Cause.** A successor uses 5% of the time, so its lag grew with each round once the steps used more. The new leader then loaded only the head, and replayed from the kept state at any distance.

**Fix.** `KeptStates` advances a kept state for both the successor and the new leader. Its read names the release and the state's position, and the store includes the snapshot only if that is later. A kept state thus never lengthens a replay.

**Cost.** No further request. If a snapshot falls within a short lag, restoring it can take longer than the replay would have.

**Test.** `PartitionStandbyTest#newOwnerRestoresASnapshotThatIsLaterThanItsStandbyState` and `#successorRestoresASnapshotThatIsLaterThanItsState`.
