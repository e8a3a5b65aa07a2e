# The test kit lost tasks and accepted lossy migrations

Found by a model tester of first use.

**How it showed.** A timer whose step threw never fired again, a handler's `Error` gave no failure event, and a migration that the cluster refuses passed.

**Cause.** `WorkflowTester` removed a task before it ran, caught only `Exception`, and did not compare the states of a migration.

**Fix.** A failed task parks its stream, which keeps its tasks. An `Error` fails the attempt, except a stub's `AssertionError`, which fails the test. Migrations use the cluster's comparison.

**Cost.** A test whose migration drops a field must name it.

**What failed, and what remains.** Returning the task to the queue was rejected: it would throw in every later call, and block the tasks of other streams.

**Test.** `TesterChecksTest`.
