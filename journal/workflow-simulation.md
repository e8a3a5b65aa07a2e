# Simulating the worker

## Problem

The simulator ran Raft, the log and the state machines, but ownership, shadow execution and rollouts
are in the worker: about 6,000 lines of blocking code on virtual threads, with real clocks. Their
tests used real threads, so a failure could not be repeated and rare orders were never tried.

## Options

| Option | Cost |
|---|---|
| Rewrite the logic as callbacks | Every retry loop and `try`/`finally` becomes a state machine. Too large a change to code that is meant to become more trustworthy. |
| Pass a token between real threads at each blocking point | Every future, lock, semaphore and executor needs a wrapper, on the hot path too. One missed blocking point hangs the run. |
| Be the scheduler of the virtual threads | Needs one internal JDK constructor, in the simulator only. |

I chose the third, without building the others. A virtual thread hands a continuation to its
scheduler whenever it can run, and the threads that it starts inherit that scheduler. The simulator
runs these continuations on its own thread, in an order drawn from the seed. Futures, locks,
semaphores, executors and interrupts are then deterministic with no change to their users. What
remains is `WorkerEnvironment`: two clocks, IDs, one timed wait, platform threads and release loading.
A step pays one interface call, for its timestamp.

Threads switch only where they block. The simulation therefore finds protocol errors, not data races.

## What broke determinism

- `Object.wait` and contended monitors are resumed by a JVM thread. `OwnedPartition`,
  `BackgroundLimiter`, `ReplayTask` and `DryRun` now use futures and locks. If a thread blocks on a
  JVM-wide monitor that another seed holds, the simulator waits and resumes that same thread.
- `shutdownNow` interrupts threads in hash order. Runnable threads are sorted before each draw.
- Wrong guess: that Caffeine's use of the common pool was harmless. In 1 of the first 60 seeds, run
  six at a time, a real timer woke a simulated thread. The simulator fails a run on any wakeup from
  outside, which is how it showed. It did not recur once the caches ran their maintenance on the
  calling thread.

## Bugs found

**A shadow mismatch could be lost** (7 of the first 9,500 seeds, `LIVENESS`). The worker parked the
stream and then asked the coordinator for a rollback, from memory. If it crashed in between, or
never learned that the parking had committed, the divergent release kept serving and the stream
stayed parked. The parking record now says that a mismatch caused it, and the sweep after each
handoff reports it again. I had suspected this from reading the code, yet the first 1,500 seeds
passed: the next random rollout usually concealed it. Operators now stop early in some runs, and
some faults are aimed just after a parking, an installation or a metadata write.

After the fix, seeds 1 to 10,000 passed. With the final workload, so did
`scripts/simulate --workflows --first-seed 10001 --seeds 3000 --threads 6` (154 s on 32 cores at a
load average near 60): 279,586 acknowledged signals, 37,416 owner changes, 4,002 takeovers, 751
automatic reversals and 300 mismatches in verification.

## Do the checkers fail?

`verification/simulator/workflow-mutants.txt` removes 13 safeguards, one at a time. Within 1,000 seeds each, 12
were detected: ten by at least 20 seeds, unconfirmed rejections by 16, and the lost mismatch report
by only 1.

Queries answered from memory were **not** detected, and sending more requests to deposed leaders did
not help. My explanation is that each client soon sent that leader a signal and then waited for it.
With a client that only queries, 2 of 1,000 seeds fail. The other 12 were not run again after that
change. Both low rates mean that the 150 seeds in JUnit do not replace the worker's scripted tests.

## Fixes from the review

- **Calls that cannot be interrupted** (a regular expression, a static initializer). Running every
  step on a second thread would be simplest, but costs two thread switches per step. Steps stay on
  the stream's thread. When the watchdog abandons one, the batch starts again on a new thread, where
  that call is a refusal, so the rules for duplicates, shadows and parking exist once. Replay,
  snapshots and queries already wait for the network, and use a second thread. Only a process exit
  frees the core, so the worker exits after a delay in which the stream can park.
- **Restart loops.** The first version of that fix would have restarted the worker for ever in two
  cases: a projector, and a signal between workflows, both of which are retried. Projectors now cause
  no restart, and the sender parks. The sender also gave up after 5 s, before the failure arrived
  and while its client still retried; it now waits for the client.
- **The heap guard** blamed every call that was running while the heap grew. The JVM counts
  allocations only for platform threads, and logic has no side effects, so the call is repeated on
  one and fails only if it allocates the amount itself.
- **A state with NaN** committed and then failed each query. A live step now walks its new state with
  the encoder, without producing text. Replay does not, so existing histories still load. The walk
  is linear in the state, like the copy that a mutable state already gets. Its cost is not measured.
- **A cancelled stream** that no release could replay parked again on its pending effects. Their
  outcomes never reach the logic, so they are now recorded without a release.
- A request on a revoked partition could take a later term's migration epoch from the shared cache,
  and append under the old deployment. It now confirms the head first. No test reaches this order.
- An `OutOfMemoryError`, which any stream's logic can cause in any thread, ended a rollout driver or
  a projection for good. They now retry.
