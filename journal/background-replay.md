# Background replay and state checksums

## Problem

The determinism scan had about 2,400 lines, and each tester found another expression that it misses. Such logic ran until a failover or a takeover
replayed it, perhaps months later. Logic whose state differed, but not its decisions, was never found: the new owner answered queries from another state.
A restart of all nodes on another JDK skipped the runtime check, which needed a running owner to compare with.

The scan is now frozen, apart from false refusals.

## What no check can exclude

Let a check decide, before a step commits, whether every later replay reproduces it.

1. **From the code.** Take logic that runs an arbitrary program for `n` steps, where `n` is in the event, and reads an identity hash if that has halted.
   It is deterministic exactly if the program never halts. A static check therefore refuses some deterministic logic or accepts some other.
2. **From executions.** Take two runtimes that agree on every call so far, and differ in one JDK method, such as a time-zone rule that changes next year.
   Every execution before the commit is the same whether or not the second is ever installed. So is one in which a race or a hash collision has not happened yet.

A check could refuse every call of the JDK and every `==`, but then ordinary `equals` methods and `HashMap` are refused too. So determinism stays a condition of P3,
and the product's job is to report a violation early, and to stop a stream whose state it finds changed.

## Options

| Option | Result |
|---|---|
| Instrument identity hashes and `==` | Rejected: the loader cannot rewrite the JDK's hash tables |
| Execute each step on two nodes before it commits | Rejected: doubles the logic's CPU time, adds a round trip, and still misses a later JDK |
| Compare a follower's state with the stored snapshots | Rejected: a state above 256 bytes has no snapshot for its first 20 records or so |
| A checksum in some records, compared by every replay | Chosen. It takes 13 bytes, and is outside the digest |
| One elected follower replays | Rejected: it needs failure detection, and misses a fault of the other node. Both followers replay, and under load they sample different streams |

## Decisions

- **A follower only reports.** A node with a faulty JDK would otherwise park every stream of two correct owners. An owner that cannot rebuild a state parks it, as for a digest.
- **A report names no stream**, so that a deletion need not find it. The log has the details.
- **The follower keeps snapshots, not objects.** Each visit then restores a state as a failover does, which exposes `==` between parts of a state. It also makes the cache's size exact.
- **A snapshot in the head is useless as a start**, because no record follows it. Such a stream is replayed from position 0 once, up to 2,048 records.
- **Only the last checksum of a page is compared**, so a replay encodes one state for each page. A difference that a later record overwrites is missed, and affects no later answer.
- **The runtime check must not let one faulty application stop a cluster.** A history that no runtime can replay looks like one that only the new runtime fails on.
  The reports separate the two: a release with a mismatch on record is no evidence. An unreported one can still refuse a runtime, so the message prints an override.
- **The budget is a duty cycle** of one thread's elapsed time. Each request to the store counts as up to 2 ms, so it bounds the store's work too.

## Measurements

Three nodes and the load generator shared four virtual cores of a busy 32-core host. The command was `scripts/bench steps --address ADDRESS --only PINLOG --streams 20000`,
with `--peak-only` or `--rate 2000`. Runs with `-Dpinlog.backgroundReplayPercent=2` and `0` alternated. No run had a violation or reported a mismatch.

| Peak load | On | Off |
|---|---|---|
| Steps/s, three runs | 23,085; 22,945; 22,932 | 21,290; 23,195; 26,705 |
| Cores of all stores and workers | 3.36; 3.52; 3.48 | 3.39; 3.48; 3.45 |
| Records replayed a second, all nodes | 775; 823; 592 | |

The medians differ by 1%, which is far below the noise. So these runs show only that the cost is small; the bound is 0.24 cores here.
At 2,000 steps/s, one run replayed 1,496 records/s, where both followers together would need 4,000. A busy node therefore checks a sample.
Both settings store checksums, whose cost was not measured by itself.

What failed, in records replayed a second at 2,000 steps/s and at the peak, from one or two runs each:

| Version | 2,000 steps/s | Peak | Cause |
|---|---|---|---|
| Results reported after a round over all partitions | 0 | | A round took longer than the run |
| Reported after each batch | 258 | | Two thread switches for each stream, on saturated cores. This run had 100,000 streams |
| Many streams in one call, and at most 2,048 records from position 0 instead of 10,000 | 452 | 0 to 15 | A request that waited behind live steps caused a pause of twelve times its wait |
| A request counts as at most 2 ms | 1,496 | 592 to 823 | |
