# A model of what applications see

## Problem

Release 0.1.0 passed its simulations and audits, yet lost transfers during ramps, fired timers out of order and undid
rollbacks. The workflow simulation had one application, one schema version and no consumers. Its oracle was the engine's
own replay, and it counted any recorded outcome of a signal, a refusal included, as finished work.

## Options

| Option | Outcome |
|---|---|
| Extend the wallet model, which follows each log | Not built. It needs the logs, so real processes could not run it |
| Planners and engine only, without workers | Not built. Seeds would be cheaper, but most defects are races between owners, handoffs and splits |
| Clients of the public API, checked against the final histories | Chosen. The simulator and the audit run the same classes |

A single final drain was the first idea. The deploys that it needs also repair a missing converter, so that mutant would
pass. The cluster therefore drains twice, first under the deployments that the operators left.

## What it found

Before the delivery, rollback, registry and projection fixes, none of 200 seeds passed. After them, 20 of 1,500 failed.
Those, later runs and the audit found these product bugs:

| Bug | Found by |
|---|---|
| With two newer releases, the planner chose a projector that could not read the newest | `FAILURE_HAS_A_CAUSE` |
| A split before the merge request failed a projection read with `WRONG_PARTITION` | `FAILURE_HAS_A_CAUSE` |
| Without a supplier of the downcaster, a projector upcast the downcast input and lost a field | `ROWS_AGREE_WITH_THE_LOGIC` |
| After a split, a switch of versions waited for the old version, which could not read the new records | `BACKLOG_DRAINS` |
| With that fixed, the poll for inherited rows still took every interval from the poll for the switch | `BACKLOG_DRAINS` |
| A rollback discarded pending rows that readers had seen; a rebuild served empty ones | `ROWS_AND_WATERMARKS_ARE_MONOTONIC` |
| A migration or `rollback --park` during an effect's attempt parked its stream | `BACKLOG_DRAINS` |
| A restored sender recorded a refusal that its receiver did not list | The audit |

## Wrong guesses of the model

- An effect's result after the workflow has closed does not reach the logic, but does reach consumers. That is kept,
  because `scheduleEffect` followed by `completeWorkflow` is common, and the result would otherwise be invisible.
- A signal that had timed out arrived after the final read. The simulation now waits out the longest message delay.
- A clock jump starts the automatic finalization, so a deploy can conflict without any faulty release. The model now
  checks the reversal itself for a cause.
- A shared `ObjectMapper` takes a lock on first use, which let one simulation wake another's thread.

## Invoices

The accounts' model computes a reset as a difference, which cannot cross another reset. Invoices have a smaller model that keeps the state after every record, so it predicts each reset's result or refusal. With the pairing of equal requests undone, it failed at seed 2. It was not run against 0.2.0. As a fourth application, it exposed [a livelock of handoffs](bugs/failed-handoff-repeats-all-handoffs.md).

## Cost

A seed takes about 1.7 s of a virtual core, against a goal of 1 s. The profile is flat: the replicas take about 40%, and
the determinism scan of each deploy 8%. Replacing Raft would lose the deposed leaders and splits that found most bugs.
