# `backup create s3:/bucket` wrote to a local directory

Found by a model tester who replayed field reports of other systems.

**Symptom.** `create` and `verify` succeeded, and the data was in `./s3:`.

**Cause.** Only text with `://` counted as a URL. Path normalization in a script removes one slash.

**Fix.** Text that starts with a scheme and a slash, or with `s3:`, `s3//` or `file:`, is parsed as a URL, and refused if it is none.

**Test.** `BackupCommandTest`.
