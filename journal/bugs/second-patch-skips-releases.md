# A second patch skipped the releases that the first had patched

Found by a model tester of first use.

**How it showed.** After `--replace fees.jar --with fees-1.1.jar`, the next patch of `fees.jar` exited 0 and left version 1 on 1.1.

**Cause.** The command renamed the library, and skipped releases silently.

**Fix.** The library keeps its name. Each skipped release is printed with its libraries, which shows those that 0.2.0 renamed.

**Cost.** The entry's name no longer shows the new file's version.

**What failed, and what remains.** Nothing else was tried.

**Test.** `RolloutTest.patchReplacesLibraryInEveryRelease`.
