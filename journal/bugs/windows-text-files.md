# Text files from Windows failed without a cause

Found by a model tester of the user's tasks.

**Symptom.** A token file in UTF-16 gave a stack trace. A byte order mark invalidated a token, and the first line of `deterministic-classes`. The same tester found that a rollback named `workflow list --parked`, which does not exist.

**Cause.** Only `--ids-from` checked the encoding and removed the mark.

**Fix.** Token files share its decoding, and the scan ignores the mark. The rollback names `--status parked`.

**Cost.** UTF-16 is still refused, with the file's name and the expected encoding.

**Test.** `StreamCommandTest.tokenFileIsUtf8WithOptionalByteOrderMark` and `DeterminismScanTest.skipsClassesDeclaredDeterministic`. `QuotedCommandsTest` checks every quoted command line.
