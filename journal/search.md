# Search indexes follow the change feed

## Problem

Finding the claims of one customer took 54 s, because the client had to query each workflow. A projection could index them, but needs a deploy and misses what a takeover changes.

## Options

| Option | Result |
|---|---|
| The logic sets search attributes, as decisions | Rejected: pinned versions would never have them, and they would enter the digest |
| The step's append carries the row | Rejected: every step would compute a query result, and a takeover would still need a pass over the heads |
| One index for the cluster | Rejected: a deletion and a split would each span two groups |
| Each partition indexes its own workflows, from the change feed | Chosen. Steps are unchanged, and several steps of one workflow cost one row. A search asks every partition |

Details that mattered:

- A batch commits its rows together with its progress, and only at the next revision. A worker of an earlier leader therefore cannot overwrite a newer row.
- A takeover and a rollback change query results without a record. The progress names the release of each logic version, and a difference starts a pass over the heads.
- Statuses are not indexed. The partition filters by the current head, so a closed workflow is never listed as open.
- A field without a value has an entry too, so `IS NULL` and the count of those workflows need no pass over the heads.

## Cost

One run of `scripts/bench search --runs 1 --seconds 10 --server-cores 3 --rate 5000 --in-flight 4096 --disk-gb 4`, with 1M workflows on a busy machine, so the differences are not separated from noise:

| Figure | Result |
|---|---|
| A page of 100 matches, without load | p50 5 ms, p99 16 ms |
| The first build | 30 s |
| Steps/s at the peak, without and with the index | 48,300 and 45,100. The index fell behind, and needed 3.7 s after 8 s of that load |
| p99 of steps at 5,000/s | 20 and 41 ms |

## Tests

`SearchTest` takes an index through steps, a split, a reset, a deletion, a takeover, a rollback and a migration on three nodes.
The transfer model rebuilds indexes under faults, and compares searches with queries once the cluster has drained.
