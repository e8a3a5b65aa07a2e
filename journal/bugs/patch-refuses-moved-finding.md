# `release patch` refused a finding that the original release has too

Found by a model tester of patches, retirements and restores.

**How it showed.** A library that 0.2.0 accepted had a finding of the new scan. A fix in another method moved it by one line, and the patch got `RELEASE_REFUSED`.

**Cause.** Findings were compared by their texts, which contain line numbers.

**Fix.** They are compared without line numbers and the numbers of lambdas. Each finding of the original excuses only one of the patch.

**Cost and limits.** A finding whose call path changes still counts as new.

**Test.** `DeterminismScanTest.patchIsRefusedOnlyForTheViolationsThatItAdds`
