# A deploy before the finalization prevented the return to 0.4.0

Found by a model tester of operations.

**How it showed.** A projector had a method of its own named `applyCancellation`. A node that returned to 0.4.0 could not load the release, and never became ready.

**Cause.** This build compares signatures, and only at a deploy. 0.4.0 compares names at each load.

**Fix.** Below feature level 5, a deploy or a patch also applies the rule of 0.4.0. A comparison of the two builds found no other check that a load has lost. Level 3 refuses every deploy.

**Cost and limits.** Such a method needs another name until the finalization, as on 0.4.0.

**Test.** `ManifestCatalogTest.releaseThatThePreviousBuildCannotLoadNeedsTheFifthLevel`
