# A purge kept a deleted row in the status of its abandoned import

Found by a model tester of erasure.

**How it showed.** After a deletion and a purge, `GET /v1/imports` and a run of the metadata group had the row's key and a value that the mapping's exception quoted.

**Cause.** The abandonment kept `failure` and `mapping_failure` of `ImportProgress`, and a purge redacts only rollouts.

**Fix.** `import abort --abandon` clears both, also when it is repeated.

**Cost and limits.** The status of an abandoned import no longer says why it failed. An import that an earlier release's command has abandoned keeps its failures until that command runs.

**Test.** `ChangeLogIdentityTest.nameThatMatchesTwoTablesIsRefused`.
