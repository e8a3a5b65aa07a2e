# Signals are routed through the store process

## Problem

Workflow code runs in a worker process beside each store. A signal must reach the worker that owns its
stream, and must reach another within 2 s if that worker dies or pauses.

## Options

| Option | For | Against |
|---|---|---|
| Clients connect to workers | One loopback round trip fewer | A second port, a second routing table and a second failure detector. Admission control would run in the process that user code can exhaust |
| Clients connect to the partition's leader, which forwards to its worker | Signals route like appends. A worker failure becomes a leadership transfer | Each signal is parsed and serialized once more |

We chose the second, and have not built the first, so its gain is unmeasured. Forwarding is batched.

The link needs no guarantees of its own. A failed call is `UNAVAILABLE`, the client repeats it with the
same request ID, and the state machine refuses a stale owner by its epoch.

## Failure detection

700 ms without a heartbeat leaves 1.3 s of the 2 s for the transfer, the handoff and rehydration.
Silence is counted in ticks of the event loop that reads the link. With elapsed time, a store that
resumes from a pause would declare its healthy worker dead before reading the queued heartbeats.

A worker learns that its store has died from the end of its standard input. Polling the parent's PID
is slower, and `PR_SET_PDEATHSIG` needs native code.

## In-process worker

On a 32-core machine, three idle workers with nothing deployed each had 116 to 117 MiB resident and 63
to 69 threads. That is the most that `--in-process-worker` can save per node. It uses the same loopback
link, so it saves no serialization.
