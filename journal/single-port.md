# One port for gRPC, HTTP and peers

## Problem

A node speaks three protocols. Each extra port is another flag, another field in the cluster map,
another firewall rule, and another proxy in every fault test.

## Options

None was benchmarked; the choice was made on structure.

| Option | Cost |
|---|---|
| Three ports | Three addresses per node. A proxy that cuts only one gives a misleading partition test |
| A front listener that relays gRPC bytes to a loopback port | Two more system calls and copies per message on the main path |
| One framework that serves gRPC and HTTP | A large dependency, and the peer protocol still needs a port |
| Inspect the first four bytes in gRPC's protocol negotiation | Uses grpc-netty's `Internal` negotiator classes |

We chose the last. After four bytes the detector leaves the pipeline, so it costs nothing per message.
The internal API is confined to `PortListener`, and no cluster starts if an upgrade breaks it.

gRPC regards every accepted connection as its own and never sees the others finish its handshake. Its
handshake timeout is therefore disabled, the detector has its own, and the listener closes HTTP and
peer connections itself.

## Memory bounds

Counting request bytes is not enough: 400 reads of a 1 MiB event are a 10 KiB batch and a 400 MiB
answer. A limit on concurrent queries would have to assume the largest page for each, and would
throttle the small reads that rehydrate workflows. The budget is instead checked before each query
runs, after the read barrier, and charged with the actual size. `OverloadTest` sends that batch to a
node with a 256 MiB heap and never reads the answer.

The first HTTP handler reserved the declared `Content-Length`, so two stalled uploads could hold the
whole budget. It now charges only the bytes received.

## JSON payloads

A parsed tree changes `1.10` and `1e999` unless every number becomes a `BigDecimal`, and takes many
times the input's size. Payloads are validated by the streaming parser and kept as source text. The
first version skipped a byte order mark on output too, which would have hidden three stored bytes;
such a payload is now returned as Base64.
