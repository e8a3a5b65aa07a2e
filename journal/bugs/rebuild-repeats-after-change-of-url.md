# A finished rebuild is repeated after a change of the secret's URL

Found by a model tester of clients. Open.

**How it showed.** A secret got another database's URL, a rebuild finished there, and the first URL returned. The first database's tables were rebuilt without a request. The projection declared `forgetsDeletedStreams`, so they lost a deleted stream's row.

**Cause.** [The stored request](rebuild-repeats-for-other-tables.md) identifies a database by the secret's name.

**Attempt, by reading.** Tables that precede the request are also what a failover or a restore leaves, and those must be rebuilt. The URL does not separate the cases, because a failover can change it. The database's OID and the server's system identifier change with the restore of a dump. Each would bring back [a lost rebuild that reports success](cancelled-rebuild-reported-success.md), which is worse.

**Case.** `tables/rebuild-repeats-after-change-of-url.py`
