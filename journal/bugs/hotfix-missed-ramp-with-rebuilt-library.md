# A hotfix missed a ramp whose library was only rebuilt

Found by a model tester of ramps, migrations, task cancellations and lost nodes.

**How it showed.** Version 2 ramped with the same handler, and a nested library that differed only in its ZIP timestamps. After a hotfix, it still stored 50 cents instead of 500.

**Cause.** A ramp [keeps its own change of the libraries](unrelated-hotfix-undid-ramped-handler.md), and their fingerprint hashed the bytes of each JAR.

**Fix.** It hashes the names and contents of their files. The same fingerprint decides the takeover by a ramping JAR, and whether a kept effect result is reused. An added library or a changed `MANIFEST.MF` still counts as a change, because a handler can reach either by reflection.

**Cost.** Loading a JAR computes SHA-256 over the files that it already inflates. It was not measured.

**Test.** `FingerprintsTest.libraryHashCoversNamesAndContentsButNoTimestamps`
