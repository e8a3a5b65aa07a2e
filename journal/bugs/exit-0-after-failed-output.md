# Commands exited with 0 after a failed write of their output

Found by a model tester of operations.

**Symptom.** An export to a full disk reported success.

**Cause.** `PrintStream` only records a write error.

**Fix.** `Main` checks for it, and exits with 1.

**Cost.** A command whose pipe closes early also exits with 1.

**Test.** `StreamCommandTest.failsIfStandardOutputCannotBeWritten`.
