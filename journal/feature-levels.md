# A build implements two feature levels

## Problem

Release 0.3.0 implemented levels 1 to 3. Its source checked the level on 97 lines in 54 files, and 24 of its 78 known issues
mentioned an old level or an old release. Each fix had to be written, and tested, once for each level.

## Decision

A build implements its own level and the previous one. A directory of level 1 or 2 is refused before any write, and goes through
0.3.0. The readers of old *data* stay: plain handoff keys, refusals stored as values, closed workflows without a close time,
deliveries without an ID, and every backup format.

## The log outlives its level

A partition's level is that of its last entry, and its log is truncated only by size. So the log of an idle partition can hold
entries of level 1 long after the cluster has reached level 4. A replica replays them if it lost its store, if it is an initial
member with an empty disk, or if 0.3.0 crashed before a flush. With the old branches deleted, that replica would diverge.

| Option | Result |
|---|---|
| Raise only the minimum level of the map | Replays old entries under level 3. Rejected |
| Refuse to start if the log has an unapplied old entry | Misses entries that arrive later from a leader's log. After finalization no build could start the node |
| Stop the node when it meets the entry | The same dead end after finalization |
| Treat the entry like a corrupt store, and copy a peer's state | **Chosen.** It reuses the repair path, and needs no operator while one replica has the state |

If no replica has the state, only 0.3.0 can compute it. `finalize-upgrade` therefore waits until each group has a recovered replica,
so the way back is open for as long as it may be needed.

`StoredDataTest` uses real directories: one node of each upgraded fixture was killed before its flush, and the test deletes another
node's stores at level 4.

## Tables

Table IDs encoded their behavior in a split, so only two IDs with slots were left, and a new table touched seven files. `Table` now
declares the slot's offset, and the behavior in a backup and a deletion. The first version missed that the store flushed and hashed only
IDs below 64; a test over every declared table now covers that.

## The main job at level 4

`scripts/bench deploy` at its full size, on 32 cores, in three alternating runs. All six passed their audits.

| | Release 0.3.0 | c74bfac8 |
|---|---|---|
| Worst step, ms | 1,841; 458; 387 | 599; 1,011; 749 |
| p99, ms | 893; 201; 131 | 334; 534; 347 |
| Takeover, s | 87.1; 48.4; 35.9 | 46.3; 47.2; 68.8 |
| Rollback, s | 0.30; 0.21; 0.10 | 0.31; 0.39; 0.13 |

The first run of 0.3.0 is an outlier. Without it, the p99 has about doubled. The cause is not traced; the candidates are the write hashes, the state checksums,
the background replay and the lookup of stored refusals.

`scripts/audit --small-jvms` held all 17 verdicts with seed 220902 (3 nodes, 4 faults) and seed 220903 (4 nodes, 10 faults). Seed 1 had failed twice before, on saturated cores:
HTTP records lacked two new fields, which is fixed, and writes took up to 5.1 s.
