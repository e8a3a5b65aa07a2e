# A former S3 archive prevented setting a directory archive

Found by a model tester of membership.

**Symptom.** On nodes without the S3 variables, `retention set --archive file:///...` failed.

**Cause.** To compare locations, the worker opened every archive that it had used.

**Fix.** It compares the URLs.

**Cost and limits.** None.

**Test.** `ArchiveTest.comparesItsLocationWithoutS3Variables`.
