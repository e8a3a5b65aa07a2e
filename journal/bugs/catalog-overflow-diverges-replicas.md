# A burst of stream type declarations made replicas diverge

Found by a model tester of the replicated store.

**Symptom.** With a heap of 3 GiB and 6,500 stream types, 2,600 declarations shared one log entry. The leader declared
9 more types than its followers. After a scrub, 9 of 100 acknowledged appends read 404.

**Cause.** Each declaration [wrote the whole catalog](catalog-writes-stop-replicas.md). The memtable's 2 GiB address space
overflowed at a command that depended on the replica's last flush, and apply made the `ArithmeticException` that command's result.

**Fix.** An overflow is a storage failure, which never becomes a result. So that no entry can cause one on every replica,
`MeteredTransaction` counts each entry's writes from their arguments alone, and refuses the write that passes 1,900 MiB of keys or of
values. That holds at every feature level. From level 3, the commands that follow the first 64 MiB of an entry get `OVERLOADED`.

**Cost.** One wrapper per entry and two additions per write; not measured. The first count included repeated keys, which a memtable stores once, and so refused entries that 0.2.0 applies. It now omits long repeated keys. An entry
that still counts more than 1,900 MiB may have succeeded on 0.2.0, and is now refused, also when it is replayed.

**Rejected.** Treating every unexpected exception as a local failure: a deterministic bug in one command would stop all replicas.

**Tests.** `MeteredTransactionTest`, `WriteLimitTest`, `LargeEntryTest`.
