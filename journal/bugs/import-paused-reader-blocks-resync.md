# A paused importer blocked `import resync`

Found by a model tester of connectors.

**How it showed.** With an importer paused inside a chunk's transaction, `import resync` waited for the table locks until it gave up.

**Cause.** Nothing ended that transaction. It also blocked an abandonment and the restoration of the replica identity.

**Fix.** After a lock timeout, each of them terminates the `pinlog-import` sessions of its role that hold a fenced table, have written nothing, wait for their client, and began their transaction over 2 s ago.

**Cost.** A slow read of the same tables, by `import verify` or another import, can be terminated too. It fails with `UNAVAILABLE`.

**Test.** `PostgresDurabilityTest#resynchronizationEndsTheTransactionOfAPausedReader`.
