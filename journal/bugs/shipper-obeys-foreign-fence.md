# A shipper obeyed the fence of another cluster

Found by a model tester of the standby region.

**Symptom.** A promoted cluster shipped to its old location, which had been emptied except for `promotion/`. The shipper fenced that cluster permanently.

**Cause.** Only the leaders compared the fence's `primary_cluster_id` with their own.

**Fix.** The shipper ends with `CONFLICT` if either file of a promotion names another primary at its start, or the fence does before a cut. It also checks before each cut that its addresses still reach the same cluster.

**Test.** `ShipperTest.refusesTheFenceOfAnotherPrimary`.
