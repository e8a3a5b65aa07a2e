# Records store their spans

## Problem

`traceparent` was dropped, so a user put trace IDs into event schemas and states, and had no spans. A record did not say which token had sent it.

## Options

They were compared by reasoning. Only the chosen ones were built.

| Option | Outcome |
|---|---|
| The context in each decision | Rejected: replays and shadows compare decisions, and each would have to skip it |
| The context in the worker's memory | Rejected: a timer outlives its worker |
| The record stores its span, and the store copies that into each task | Chosen. One more header field on the apply path, and nothing for a record without a trace |
| The SDK's random span IDs | Rejected: the ID must be in the record before the commit, and the span may only be emitted after it. IDs are a hash of the parent and the request ID, so every attempt at a step has the same |
| A span for each attempt at a remote effect | Rejected: an attempt lasts days and crosses failovers, so its span could be lost and orphan the service's spans. The service gets the deciding step's span |

Spans are emitted where a commit is confirmed, which no replay reaches.

## Cost

One node on six busy cores, 200,000 counter signals over HTTP after as many for warm-up, three alternating runs. CPU time is that of the store and the worker.

| Export | µs for each signal | Signals/s | Spans received |
|---|---|---|---|
| Off | 53, 49, 58 | 27,600, 24,200, 21,500 | 0 |
| Every signal | 64, 72, 71 | 25,300, 22,200, 16,400 | All |

## A real collector

otel-tui 0.7.1, which embeds the OpenTelemetry Collector's OTLP receiver, showed one trace of 14 spans across a transport, its leg, a local effect and the remote `clear-customs` of `examples/freight/services.py`. It has only a terminal interface, so `TracingTest` decodes OTLP itself.
