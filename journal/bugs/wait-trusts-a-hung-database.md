# `projection wait` trusted a checkpoint that it had read before a failover

Found by a model tester of external systems.

**How it showed.** While a replaced PostgreSQL primary hung, waits confirmed for up to 60 s records that the promoted asynchronous standby lacked.

**Cause.** A status came from the last checkpoint that the runner had read, however old. An earlier fix, [for a restored database](projection-database-goes-back-in-time.md), only shortened that time.

**Fix.** One invariant replaces the conditions: a wait, a purge or a status relies only on a read that began after it did. A wait sends its own age, so the runner's regular reads satisfy it, and a busy projection gets no extra query.

**Cost.** A status wakes an idle runner for one transaction. A wait no longer succeeds during an outage of the database. Metrics and build switches accept a checkpoint of up to a minute. Deletions have [their own check](deletion-trusts-unreplicated-checkpoint.md).

**Rejected.** A lease of a few seconds leaves the wrong answer for that long. A second connection for reads doubles the sessions of a large cluster.

**Test.** `JdbcFailoverTest`, which pauses the primary.
