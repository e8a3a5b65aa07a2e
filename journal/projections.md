# Where projection rows live

## Problem

A projection must be exact after failover, and its watermark must never pass an unapplied record.

| Option | Why not |
|---|---|
| One global table, with rows routed by key | Rows and checkpoint are in different Raft groups, so exactness needs a transaction or per-row deduplication. |
| Rows in the worker's memory | Every failover replays the partition. |
| Rows per slot | Survives a split unchanged, but an aggregate has up to 16,384 shares to merge on each read. |
| Rows per partition, merged on read | Chosen. One write commits rows and checkpoint. A read costs one request per partition, and a changed slot range forces a recomputation. |

## Details

- Storing the watermark appends a log entry, which the watermark must then pass, so an idle projection would write forever. The cursor advances only in memory until a page has records.
- The store fences by owner, and a deploy keeps the owner. The runner of the previous release could therefore commit after its successor had started. The checkpoint now carries the ownership epoch.
- Reading rows on demand costs a round trip per key, and the wait would count against the projector's deadline. A page is instead run once over absent rows to collect keys, which are read together, and then run again.
