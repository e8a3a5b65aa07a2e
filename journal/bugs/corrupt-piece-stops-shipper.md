# A corrupt recent piece stopped the shipper

**Found by** a model tester of recovery.

**How it showed.** After one bit of the last pieces had changed, the shipper exited with `INVALID_ARGUMENT`, in one run again after each of four restarts.

**Cause.** Only the slow reader treated damage as a reason to copy again. A compaction and the checks of a start threw it, and each start read the same files first.

**Fix.** All three discard the layers of a damaged partition. The slow reader starts at a random file.

**Cost and limits.** A start still fails if the manifest or an index of the latest cut is damaged, because those prove that the primary has its history.

**Test.** `LayerCompactionTest`, `ShipperTest#copiesAPartitionAgainIfARestartFindsItsPiecesDamaged`.
