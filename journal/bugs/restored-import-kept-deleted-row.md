# A purge kept a deleted row in the status of a restored import

Found by a model tester of operations.

**How it showed.** A restore abandoned an import with a mapping failure. After a deletion and a purge, `GET /v1/imports` still quoted the row.

**Cause.** The restore set the phase without clearing the failures.

**Fix.** A restore clears the failures of every abandoned import.

**Cost and limits.** The restored status does not say why the import failed. An import that an earlier release's command or restore has abandoned keeps its failures until `import abort --abandon` runs.

**Test.** `BackupRestorerTest.abandonedImportKeepsNoFailureThatQuotesARow`.
