# A change log without a generated column was verified

Found by a model tester of imports.

**How it showed.** A log of PostgreSQL 15 lacked a stored generated column. The import was reported as verified, without a warning.

**Cause.** The marker's SQL skipped such columns, so nothing told the importer of them.

**Fix.** The marker lists them as `generatedColumns`, except for the stream key, which every checksum covers. The cutover proceeds, names them, and is not verified.

**Cost.** SQL that an earlier release generated lacks the list. MySQL's marker needs none, because it has checksums of such columns.

**Test.** `PostgresValueTest#changeLogIsVerifiedOnlyWithoutAGeneratedColumn`, which failed before the fix.
