# A plain rollback brought back a reverted patch

Found by a model tester of patches, retirements and restores.

**How it showed.** After a handler's fix, a faulty patch, a deploy and the patch's reversal, a rollback made the patched fix current. It paid 500000 instead of 5000.

**Cause.** Only the patched releases that served a logic version counted as reverted. A reversal also kept the patched suppliers of projectors.

**Fix.** Every release of the patch counts as reverted, and its original replaces it as a supplier of any kind.

**Cost.** None at run time.

**Test.** `RolloutPropertyTest.commandsKeepFallbackProjectorsAndConvertersAndOmitRevertedPatches`
