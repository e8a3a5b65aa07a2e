# The speed of a step

## Problem

The goal is 140,000 steps/s at p99 25 ms with three stores and three workers on 6 cores: 43 µs of CPU per
step. The baseline peaked at 54,000/s on an idle machine.

Unless stated, figures are single runs on 6 pinned cores of a 32-core AMD EPYC virtual machine whose other cores
were saturated. There the baseline peaked at only 33,000-38,000/s, and its workers used 44-56 µs per step.

## Roofline of the worker

Estimates for one 512-byte signal on that machine.

| Work | Cost |
|---|---|
| SHA-256 of the record (11 blocks) and of the stream ID | 0.7 µs |
| JSON of the event and of the decision | 0.5 µs |
| Two protobuf messages parsed and two written, five levels deep | 2 µs |
| About 12 cache misses to reach a rarely used stream's state | 1.5 µs |
| Four socket calls and three thread wakeups of 10-20 µs each, per 50 signals | 2 µs |
| Copying the six objects per step that survive a collection | 1 µs |
| Total | 8 µs |

## Changes

| Change | Effect by itself |
|---|---|
| Own JSON reader, reused hasher ([replay-speed.md](replay-speed.md)) | The engine's share of a step fell from 8.8 to 3.7 µs (profile shares) |
| No thread per stream, a CLOCK cache, one I/O thread | With the row above, 44-52 to 30-32 µs at peak; so about 12 µs, not timed one by one |
| Pacing responses by 1 ms, and requesting link messages eight at a time | 42 to 38 µs at 40,000/s, measured together with huge pages, which are not enabled |
| Computing the next head before the append | Not timed alone |

**No thread per stream.** Each batch had its own virtual thread, and crossed seven threads. `StepExecutor` now runs all
streams' logic on one thread, and the I/O thread that receives an append's response answers the signals. To make that
safe, every call of user code, snapshots included, moved before the append. The blocking code remains the only
implementation: `StreamBatch` merely predicts that a stage will not block, and otherwise gives the batch a thread. A
wrong prediction costs the other streams 2 ms.

One trap was found by reading the first version. A round without an append resumed through the code that reloads the
head, so a rejection could have been confirmed against a newer head than the state that produced it. A suspended
operation now keeps its head and epoch.

**Cold streams.** A load is prefetched without a thread and returns the shadow's page too, so a cold step needs one
read in every phase of a deploy. A backlog of retries needs one lookup instead of one per signal.

## What remains

The profile is flat, and most samples are cache misses. Without sockets and with full batches, the worker needs 12-13 µs
under default JIT options and 17 µs under a node's ([failover.md](failover.md)), which also disable intrinsics.
At 40,000 steps/s a batch has only 13 signals, and the same code takes 40 µs.

Default JIT options, huge pages and compact headers in all processes raised the peak from 56,000-61,000 to 70,000/s. But C2
then used 129 µs per step for several seconds after the traffic changed from new to existing streams, and throughput fell to
21,000/s. A deploy or a failover is such a change, so the options stay.

Not tried: encoding appends without protobuf objects, clients that connect to workers, and several appends in flight per stream.

## Collectors and the in-process worker

200,000 streams and 1 GiB per worker. Latency is from the last two of three 5 s trials at 40,000 steps/s.

| Worker | Peak steps/s | p99 | Maximum |
|---|---|---|---|
| G1, default | 79,000 | 64 and 56 ms | 98 ms |
| G1, 10 ms pause target, tenuring after one collection (chosen) | 61,000 | 56 and 35 ms | 115 ms |
| Generational Shenandoah | 73,000 | 42 and 41 ms | 97 ms |
| ZGC | 71,000 | 42 and 35 ms | 74 ms |
| The chosen row with pacing and huge pages | 72,000 | 48 and 31 ms | 80 ms |
| With pacing, in the store's process and 3 GiB heap | 71,000 | 46 and 81 ms | 133 ms |

Default G1 paused for 20 ms on average and up to 100 ms, because it copies each cached state up to 15 times. ZGC cannot use the
stores' ahead-of-time cache, and stalled allocations for up to 77 ms when the load rose suddenly.
Shenandoah doubled the worst latency of a full-size deploy ([takeover.md](takeover.md)). The in-process worker saved no CPU
(120 against 118 µs per step in all), because it uses the same link, and its collections also pause the store.

## Result: the goal is missed

The peak on the loaded machine doubled, to 71,000-79,000 steps/s with 200,000 streams. No trial at 40,000/s had a p99 below 30 ms. At the
peak, workers use 26-29 µs per step and stores 47-50 µs, so each side must still be halved.

`scripts/bench hot-stream --streams 100000 --seconds 6` ran three times. The other streams' p99 was 33, 60 and 67 ms without
the hot stream, and 46, 40 and 44 ms with it.
