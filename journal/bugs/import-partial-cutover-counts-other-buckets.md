# A partial cutover succeeded before its buckets were live

Found by a model tester of imports.

**Symptom.** After an aborted cutover, `import cutover --buckets 4` exited with 0 while bucket 0 took legacy writes.

**Cause.** It counted all live buckets, and a cutover does not take them in index order.

**Fix.** It waits for the buckets below N.

**Cost.** One more listing of the buckets per poll, once the count is reached.

**Test.** `PostgresCutoverTest#partialCutoverWaitsForItsOwnBuckets`.
