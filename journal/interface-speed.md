# The speed of each interface

## Problem

Only appends and steps through the Java client had been timed. `scripts/bench interfaces` now times the
other operations through each interface, and checks every result.

## Figures

One run of `--streams 50000 --millis 500`, with three nodes and the caller on 9 cores of a saturated
machine. Half a second per operation leaves the JVMs cold, so the figures rank the gaps and no more.

| Median ms | Java | gRPC | HTTP | CLI |
|---|---|---|---|---|
| Query | 2.7 | 5.4 | 5.1 | 708 |
| Signal, 512 B and 100 kB | 3.3, 5.5 | 5.7, 8.5 | 5.4, 8.9 | 687, 661 |
| Append, 512 B and 4 MB | 1.8, 33 | 3.6, 45 | 4.2, 160 | 685, 669 |
| Read, 10 and 20,000 records | 1.2, 187 | 2.4, 255 | 4.3, 751 | 687, 1,542 |
| List, 100 and 50,000 workflows | 104, 291 | 96, 226 | 79, 362 | 837, 1,258 |
| Subscribe or export, 70,000 records | 259 | 312 | 2,502 | 4,167 |
| Projection read | 17 | 16 | 21 | 788 |
| Status | 7.1 | 8.7 | 10 | 762 |
| Replay and backup of everything | | | | 1,245, 1,995 |

## Changes

| Gap | Change | Before | After |
|---|---|---|---|
| `stream export TYPE` made one round trip per stream and one write per line | Prefetch 96 streams, and buffer the output | 410 records/s (stopped after 33 s) | 16,800 records/s |
| Each CLI command loads and links the client | The cache of `pinlog optimize`, which was built for restarts | 1.2 to 1.7 s | 0.7 to 0.8 s |
| Each `/v1/changes` request fetched a page from every partition, and returned one or two | Fetch smaller pages, once, and return them all | 2,350 ms | 2,502 ms |

The last was a wrong guess about the caller's time: HTTP costs the same 37 µs per record in a plain read,
so writing and parsing JSON dominate. The change stays, because the partitions no longer read pages that
are discarded.

## Remaining gaps

- Listing a rare type scans the heads of all types, because heads are ordered by slot.
- HTTP builds a JSON tree for every record, and validates each payload as text.
