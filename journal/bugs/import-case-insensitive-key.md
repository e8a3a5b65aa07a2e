# A case-insensitive key split an entity over two streams

Found by a model tester of imports.

**Symptom.** A child row with the key `abc` referenced the parent `ABC`, and the import put them into two streams and buckets.

**Cause.** The preconditions checked only the key's type.

**Fix.** `check`, `start` and `resync` refuse a stream key with a nondeterministic collation, or one that references such a
column. PostgreSQL has no canonical spelling for such a key, from which a stream ID could be made.

**Cost.** Such a source must be changed first.

**Test.** `PostgresSetupTest.caseInsensitiveStreamKeyIsRefused`.
