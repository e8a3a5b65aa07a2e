# A divergent replica serves until the daily scrub

Found by a model that reviewed the handling of disk faults. [Write hashes](../write-hashes.md) now detect it.

**Symptom.** A replica with valid checksums and other content answers from that content while it leads, and can be copied to a peer.

**Cause.** Only the scrub compares replicas. The known sources, [local exceptions](catalog-overflow-diverges-replicas.md) and the locale, are fixed. Faulty memory and unknown bugs remain.

**Options.** None was built.

| Option | Why not |
|---|---|
| Compare a hash of each entry's writes, and scrub on a difference | It shortens the time, but the wrong answer has been sent by then. It misses a value that changes in memory after its write. |
| Compare the hashes before each state transfer | A transfer is needed when a replica is missing, so two hashes can differ without a majority, and the repair would wait for a scrub. |
| Answer only what a majority has computed | This prevents it, but every read and every result would be computed on two nodes and compared. It is another replication protocol. |

**Test.** `ScrubTest` shows the repair.
