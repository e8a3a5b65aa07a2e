# A GTID whose lines were not consecutive lost its repeated changes

Found by a model reviewer. The [identity by GTID](import-failover-repeats-changes.md) had caused it.

**How it showed.** A transaction changed a row from a to b and back, another transaction's line followed, and the first repeated both changes.
The stream lacked the second pair. A marker cannot reveal that, because the rows end equal.

**Cause.** The numbering of equal changes restarts with each run of a GTID's lines, so the second pair had the request IDs of the first.

**Fix.** `RecentChanges` remembers the lines of the last 16 MiB, which a restarted importer reads again. A line that would be dropped for one of an
earlier run stops the import, unless it is a redelivery by one of these facts:

- Its position has occurred before.
- Its file differs, or its position is not higher. A transaction is in one file, and a log keeps the changes of a row in order.
- The clock allows a restart, and another transaction lies between the two positions. A server writes each transaction contiguously.
- The clock allows a restart, and the transaction had not restored the before-image. It holds the row's lock, so nothing else could.

**What cannot be told apart.** Let T be (a→b, b→a) at the positions 100 and 200, followed by U at 1,000, a pause, and T's lines at 300 and 400 of the same file.
One server with a T of four changes writes this log, if a consumer reads U early. So does a failover to a replica with an equal file name, whose binlog
is 200 bytes longer. Both sources end with equal rows, so no marker tells them apart. The importer therefore stops at the line.

If a transaction's changes share one position, the second pair has exactly the bytes of a consumer's replay of the first, and every replay of cancelling
changes would have to stop. They are dropped. The marker refuses the cutover unless they cancel out.

A model tester then stopped the first version with two ordinary failovers: a transaction that inserted one child row and deleted another, and one that only an unmapped table's transaction followed. A deletion now counts only if the inserted row has changed too, and unmapped lines have positions.

**Rejected.** Continuing the numbering across runs. A request ID would then depend on how far back a restarted importer reads.

**Cost.** Up to four map entries for each line with a GTID in the window, and reading the window at each start. The failover of the example stops the import.
A repetition at a distance above 16 MiB is not detected.

**Test.** `GtidIdentityTest`, `RecentChangesTest`.
