# Schema registry and suppliers

## Problem

Release 0.1.0 took converters, effect handlers and projectors from one current release. During a ramp and after a rollback, that release is older than some streams. On real processes, a transfer of 30 left balances of 70 and 100, a projection stopped at 40 of 81, and a stream parked after its effect had run. The schema check compared only inputs, so a renamed field of an emitted event or an outgoing signal was accepted.

## Decisions

The options were compared by reasoning, and only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Which suppliers a generation stores | Only what the current release lacks | All of them: every entry changes with every deploy, and every generation is kept. The sparse list also makes a 0.1.0 deployment a valid one with no entries. |
| When shapes are registered | Each plan adds those of the committed deployment, in the application's own compare-and-set | When a deploy starts: a refused takeover would reserve its shapes forever. |
| How outputs are known | Tracing each `Context` argument back through the bytecode | Declaring them breaks every existing program. Recording them at run time is too late to refuse. |
| Who chooses a handler | The worker, from manifests, before the attempt | The planner would store an entry for each version and effect, and could not help below feature level 2. |
| A projector during a ramp | The current one, and the newer one for the records that only it reads | The newer one for everything gives a 1% ramp the whole projection, and survives its rollback. That is used only when the two cannot share rows. |
| What is refused | What the plan introduces | Every incompatibility: one that 0.1.0 accepted would block unrelated fixes. |

Suppliers need feature level 2, although no state machine reads them: a 0.1.0 coordinator copies unknown fields into its next generation, where they could name a retired release.

An entry takes about 55 bytes in every later generation (computed). An application that deletes its converters at each of 1,040 deploys would store about 60 MB (an extrapolation); one that keeps them stores none.

## Wrong guesses

- The first check treated a version ramping at 0% like an old one, and refused `--ramp 0` for a result that its own handler never returns. Any version above the start version may keep its own handler.
- The first version stored the registry on every rollout. The cancellation after a refused retirement then changed the state, which a test forbids.
- `Optional<Long>` and `long` seemed to have the same shape. They do not: the optional one ends in `|null`.
- Six of twelve simulated seeds failed with a refused deploy. The simulator's cluster map had no feature level, so it planned without suppliers. Two of sixteen then found a real fault: with version 3 withdrawn and version 2 ramping, the first projector that could replace version 1's was not the one that read every event.

## Cost

Every plan now reads all live manifests, and a deploy checks up to four generations: the current one, the next, its rollback and the end of its ramp. One run of `scripts/bench versions --deploys 6 --rate 500 --streams-per-version 1`, on 32 shared cores at a load average near 50, had a slowest deploy of 0.11 s beside 1,040 releases, and no violation.
