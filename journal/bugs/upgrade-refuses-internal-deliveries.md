# An upgrade refused signals between workflows

Found by a model tester of upgrades.

**How it showed.** A deployed release debited the sender and credited nobody.

**Cause.** The inherited `@Internal` check also applied to deliveries.

**Fix.** A delivery is checked only for the annotation on its own class, as in 0.2.0.

**Cost and limits.** A sender of 0.1.0 adds no delivery ID, so at level 1, and in the test kit, any request ID of 32 hexadecimal digits counts as a delivery for this check.

**Test.** `InternalSignalTest`.
