# What a cutover must know first

Release 0.3.0 could cut over without proof and say so only in `verified`, or stop after the legacy writers had. Its source's fence did not survive a failover.
Two rules replace the special cases: every exception is named in the configuration, and a bucket becomes live only with a fence that every standby has.

## Markers

**Every cutover has an ID.** The first had none, so that its SQL could be saved. That needed offsets of withdrawals, fingerprints of the log's end and rules for other imports'
tables, and [still skipped valid markers](bugs/import-bare-marker-is-skipped.md). All of that is deleted. A finished log names its marker in `source.firstCutoverId`.

| Option for "no marker from before the start" | Result |
|---|---|
| Void the markers below the log's size at the start | A `pinlog.fence` message of a lagging connector arrives later, and has the same bytes as a valid one |
| Compare `ts_ms` | [Rejected before](bugs/import-marker-after-last-abort.md): it is optional, and clocks differ |
| An ID | Chosen |

**A trial marker precedes the request.** A log shows neither generated columns, nor those that the connector omits, nor SQL types, so no analysis of it tells what the marker will lack.
Only the marker's SQL does. Its output is compared for columns and encodings, which do not depend on the writes in between. The totals add what has changed since, such as a first time out of range.

The trial also protects the programs written for 0.3.0. Such a program stops the writers when the request file appears, and may answer without an ID. That file now appears only after
an operator has followed a prompt that says what the program must do. A warning could go unread, and renaming the setting would have stopped the feed of a running import.
An importer of 0.3.0 knows no trial, so this release's `import cutover` refuses to ask one.
That check first covered only change logs, so such an importer cut over from PostgreSQL without awaiting its standbys. It now covers every request for more buckets.
A request from before `finalize-upgrade`, or by the command of 0.3.0, still escaped it, so the partitions now refuse to arm a bucket for an importer that does not declare that it awaits standbys.
The trial also first passed a table that the log lacked entirely, because it looked for absent columns only in imported rows.
Appending the trial to the log was rejected, because the connector is writing to it.

What remains: DDL after the trial, a first unverifiable value after the request, and a masked column, whose mismatch looks like a missing change.

**Rows without a distinct ID.** A declared primary key would need a setting, and some tables have none. Checksums of all pairs of columns grow quadratically, and miss keys of three columns.
So one more total hashes the whole row. Both sides must hash the same columns, which fixes the excluded ones for a generation.
A log does not show whether a number is a `real`, or what an array's elements are, so the totals count those encodings, and a different one is reported as unverifiable instead of as a gap.
Debezium's real output from PostgreSQL 15, MySQL 8 and MariaDB 10.11 verifies, with 12 array types, and without the updates that exchange two rows' values it does not.

Every row gets that hash, because a log does not show which tables need it. Decoding 1.5M changes of seven columns took 16.3, 14.1 and 15.8 µs of CPU each, against 13.2, 12.3 and 12.7 µs
in 0.3.0, alternately on four shared cores. A feed record grew from 598 to 625 bytes. With JIT off, the SQL took 15.6 s on 600,000 rows in 120 partitions, and that of 0.3.0 took 24.5 s
(one run each; with `jit = off` in the session, 13.2 s and 10.3 s).

**A late deploy.** 0.3.0 [abandoned its check at the marker](bugs/import-unchecked-release.md), so as not to prolong the fence. Now the marker waits for it, without a rate limit.
Making the deploy wait instead would also delay a rollback, and would still need this check for one that races the request.

**Imports from below level 3** lack totals. An automatic resynchronization was built first. The upgrade fixture's workflow, which counts changes, then had 33 instead of 31,
so the importer asks for the command instead.

**`DOUBLE(M,D)` above 22 digits** [depends on D](bugs/import-mysql-scaled-double.md), which no line shows. Rounding in the fingerprint only moves the false gap to the rounding's ties.
The SQL now gives such a column no checksum, so the trial asks for its name, and named columns are left out of the fingerprints.

## The fence

**Standbys.** The feed used to wait at each marker with a synchronous commit. That covered only synchronous standbys, and with an unused name in `synchronous_standby_names`, it stopped the feed for good.
The coordinator now polls the flush positions, before a wave and again inside it, and a timeout is an ordinary aborted attempt. A disconnected standby without a slot leaves no trace
on the primary, so the importer stores those that it has seen. The simulator has a stalling standby, and finds the removal of the second poll.

**No rule survives a restore.** Take a copy of the source from before a bucket's fence, and start it where Pinlog cannot reach it. Its bytes and its inputs equal those of the source at the time of the copy,
when it had to accept that bucket's writes. So it accepts them. Only a lease that the source checks on every write would differ, and that would stop the legacy system whenever Pinlog is
unreachable, and miss a copy from before the import. Once a workflow has appended, [no order of the two writes is right](bugs/import-restored-source.md).
The nodes' check shortens the exposure to about 2 s. It stores the loss before it closes a fence, because `import resync` would otherwise find nothing open and skip its comparison.
An open fence alone proves no loss, since a rollback opens one too; a stored attempt below the live bucket's does.

**Overlapping transactions.** [A longer wait](bugs/import-overlapping-transactions.md) inside an attempt would need a longer timeout in every node's watchdog. The wait now precedes the attempt, under a session lock
that `idle_session_timeout` releases if the importer stalls. Any length can be served, but new writers wait that long, so the default stays within the 2 s limit.

One run of 300 seeds failed in seed 2, because a thread of a concurrent seed woke one of its own, so the two shared a lock. That lock was not identified: 36 more starts of the same seeds passed.

## Timeouts and false gaps

A fixed timeout would end a slot's creation or a large sort. TCP keepalive sends no probe while data is unacknowledged, and Java cannot set `TCP_USER_TIMEOUT`.
So a second connection reads the backend's wait event: if both ends wait for the network, bytes were lost. One observation is not enough, because the response may be in flight.

`SET DEFAULT` followed by `VACUUM FULL` leaves the same catalog versions as `ALTER COLUMN ... USING`. Accepting column changes at each check would fail whenever no importer ran in between.
The rows decide instead: each such rewrite starts a new comparison. In live buckets they [cannot decide](bugs/import-altered-columns.md), so the operator names the column.
