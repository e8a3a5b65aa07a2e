# Reading a change log

The first decoder was tested only with logs that the project generated. Real output of Debezium 3.7.1,
from PostgreSQL 15, MySQL 8 and MariaDB 10.11 with about 30 column types each, contradicted it:

| Assumption | Observed |
|---|---|
| A position and the content identify a change | The statements of a compressed MySQL transaction share `file`, `pos` and `row`. |
| Columns that were not logged are null | They are the default, 0 or "", so a delete went to stream 0. |
| A value has one spelling | MySQL's snapshot has `1.23457`, `05.12Z` and `1e30`; its binlog `1.2345678`, `05.120Z` and 31 digits. |
| NULL is logged as null | The converter logs the column's default. Only a checksum shows this. |

MariaDB 10.11 has distinct positions. Version 11.4 logs the end position 0 within a transaction
([report](https://github.com/go-mysql-org/go-mysql/issues/901)); its tests use generated lines, not a server.

## Repeated changes

Numbering equal lines within a position stores a redelivery twice. Restarting the numbers at a
redelivery loses a change if the connector resumes in the middle. Chosen: an equal line is new only if
its row has returned to the state before it, and the import stops if the rows would depend on a guess.

A redelivered sequence that cancels out looks like a real one, and no checksum shows it. The first rule refused it only
after a jump of the connector's clock. That stored it twice in a log without a clock, and also when a consumer repeated
lines whose `ts_ms` were all equal. The clock must now prove the repetition. Treating every repeated line as a possible
restart would take quadratic time, so the candidates are found by a running sum of the row hashes.

## Checksums

- A checksum per row needs the importer and the SQL to agree on the columns before the marker exists.
  One per column lets the SQL omit the types whose encoding it cannot reproduce, and names the column.
- The reader cannot keep the sums, because only a partition knows whether a line is a redelivery.
  Reading the streams at the marker would lengthen the fence. So each bucket adds up deltas.

## Restored files

A restored line shifts every later offset, and other buckets have passed the gap before it shows. Holding
the checkpoint back cannot help, because the gap may be arbitrarily old. The file is read again under
higher feed offsets instead. Appending a late line is wrong if its stream has moved on: a delete would
follow the insert that reused its key. That case resynchronizes.

## Speed

`scripts/bench import --no-comparisons --rows 1000000 --log-rows 400000 --backlog 500000`, alternating, on 32
idle cores of an AMD EPYC. The first two runs after the change followed the PostgreSQL cases; the others
ran `--cases CHANGE_LOG`.

| | Changes/s | Importer CPU per change | Longest unwritable time |
|---|---|---|---|
| One thread decodes | 38,500; 41,700; 41,500 | 38 to 42 µs | 1,696; 419; 443 ms |
| Parallel decoding, cheaper encoding | 135,200; 135,500; 137,500 | 36 to 38 µs | 403; 315; 341 ms |

The reading thread spent 85% of its time on decoding. Jackson's `toString` looked like a third of that,
but replacing it saved at most a tenth of the CPU time, so the gain is the parallelism. The two were not
timed separately. The benchmark's log has no `schema` wrapper, so the schema cache is not measured.

The goal of 250 ms is missed for a change log. Its one fence contains the last mapping check of all 256
buckets, where a PostgreSQL wave checks 16.

## The parts of the fence

`scripts/bench import --no-comparisons --cases CHANGE_LOG --log-rows 100000 --backlog 20000 --change-rate 3000 --rate 1000 --heap 1g`,
with three nodes, the importer and the load on eight virtual cores. Each run is a cluster's first cutover.

The guess was cold code. Timestamps showed the last fold instead: workers throttled it as background replay, down to a tenth
of the time, because the refused writers' retries slowed the other appends.

| Variant | Longest unwritable time, alternating |
|---|---|
| Throttled | 5.0, 8.1 and 11.1 s. Four earlier runs took 1.0 to 4.9 s |
| Not throttled once the marker is expected (chosen) | 1.2 and 0.8 s. The first run overlapped another and timed out after a fence of 1.3 s |
| Also more catch-up rounds, and a fold during the comparison of the totals | 0.3, 1.2 and 0.8 s. No clear gain, so deleted. While throttled: 6.2, 2.9 and 7.2 s |

In the two complete runs of the chosen variant, reading and comparing the marker took 70 to 80 ms, the last fold 340 to 580 ms, the
activation 80 to 120 ms, and a claim's first signal 260 to 390 ms. The goal is still missed on this machine.
