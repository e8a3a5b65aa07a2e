# JDBC projections are slower than on 0.2.0 (open)

Found by a model tester of projection rebuilds, clients and connectors.

**How it showed.** A rebuild with one join took almost twice as long. A rerun on four busy cores took 18.2 s, against 9.7 s with `prepareThreshold=5`, each the best of three.

**Cause.** [The fix of rounded values](stale-prepared-statement-rounds-values.md) keeps no statement on the server.

**Alternatives.** None restores the throughput and is as exact, so the fix stays. The first and the last were examined by reading, and not built.

- A fingerprint of the column types in each statement's comment misses an `ALTER COLUMN` between its query and the statement, unless every table that a projector might use is locked first.
- A comment per page made each connection keep 191 MiB of statements.
- Keeping only statements without a `String` or null parameter infers no type, but omits every statement that has a stream ID.

**Test.** `verification/known-issues/tables/statements-are-planned-each-time.py` is expected to fail.
