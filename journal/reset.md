# Resetting workflows

## Problem

A wrong signal could close thousands of workflows, and a wrong migration could damage their states, with no way back.
A repair must change no stored byte, keep every digest, and run no finished effect again.

## The record

| Option | Outcome |
|---|---|
| A pointer to the target position | Rejected. Replay would have to jump backwards or keep every earlier state, and the store, which derives tasks from one record at a time, would have to read the history. |
| The whole state and pin, like a migration, with the restored timers as ordinary decisions | Chosen. The digest encoding is unchanged, and backups, splits and version counts need no new table. |

Its cost is that of a migration: the stored state must stay readable, and replay trusts the record instead of recomputing it.
For that reason both releases of an unfinalized takeover compute it, and must agree.

Rehydration used to select a segment by its pin. A reset usually keeps the pin, so discarded records would have been replayed,
including those whose failure was the reason for the reset. Heads now carry the position of their segment.

## Tasks that finished after the target

The restored state may wait for an effect that has since run. These options were compared by reasoning; only the last was built.

| Option | Failure |
|---|---|
| Restore the task | It pays twice, unless the receiver still knows the idempotency key. |
| Drop it | The workflow waits forever for an `@Internal` result that nobody can send. It remains as `--exact`. |
| Append the stored result again | That step schedules the next effect of a chain again, under a new key, and projections count the result twice. |
| Apply the stored result inside the reset, at its original position and time, and pair its effects with the stored ones | Chosen. IDs and random numbers repeat, and a chain of any length resolves to the tasks that already ran. |

The same mechanism applies later signals again. Without it, undoing a migration would lose every signal acknowledged since.
A timer that completed the workflow is the exception under `--to`: applying it would close the workflow again at every
position.

## Many workflows

Positions differ between workflows, so `--to` alone cannot reopen 5,000 of them; the undo targets find the position in each
history. A first design resumed by a request ID derived from the arguments, which would have skipped a second, real incident.
An undo now ignores the records before the last reset, which makes it idempotent without a checkpoint.

## Trial with the freight example

5,000 claims were rejected and reopened on three local nodes. Two defects appeared that the tests had missed:

- Pausing one node ended the command. The client reports a refusal after an abandoned attempt as `UNAVAILABLE`, which the
  command took for an outage. It now repeats that workflow once.
- Undoing a migration stopped the example's projection: its `applyReset` read only the state of version 1, and the replaced
  state had the shape of version 2.

## Under faults

The transfer model and the audit reset workflows, and compute each restored state and task without the engine. Three other
parts had assumed that a completion or a segment is final. The simulation found the first in its sixth seed, and reading
found the others, which have tests of their own.

| Assumption | Consequence |
|---|---|
| A completing record has the pin of the stream's head | After a reset and a migration, projections and reads with upcasting failed at that record |
| A stream that both releases fail on can be skipped whole | `finalize --skip-unreplayable` accepted a release that failed on the records after the reset |
| Every signal ends with an outcome record | A backup could have a reset without the refusals or deliveries that it reports |

A reset stores its refusals in the receivers' partitions before its own record. If it then fails, those signals stayed refused,
as if an operator had failed them; level 3 [withdraws the refusals](bugs/interrupted-reset-refuses-signals.md). The other order would let a cancelled signal arrive after the reset.

## Named tasks

The planner of 0.3.0 guessed which stored task stands for a restored one: by an equal event, by the recipient, or by executing two orders and
comparing the results. Eleven fixes each reopened another case, and two stayed open: a timer with a counter in its event paid twice, and a reapplied signal
dropped an overdue timer. The two histories of each pair have the same form, so no further condition could tell them apart.

Now a restored task is linked to a stored one only by equal position and bytes, and the operator names every other task. That rule supersedes the fixes in `bugs/reset-*`
that pair or commute tasks. `ResetPlannerTest` keeps their histories.

| Option | Outcome |
|---|---|
| Identify a timer by its bytes alone, which include the due time | Rejected. A discarded signal that restarts a timer with equal bytes changes its order among tied timers. |
| Identify it by position alone | Rejected. A `RESET` record repeats each timer at its own position, so every second reset would ask again. Only there do equal bytes suffice. |
| Let `--skip` remove a timer before the later records are applied | Rejected. The flags would change the restored state, and so the list of tasks: a dry run could not print all flags at once. |
| `--run` for a timer that a reapplied step ends | Rejected. Its step has no position inside the reset, and after the reset the state no longer waits for it. |
| Let `--exact` imply `--skip` | Rejected. That silently stopped a periodic timer before. |
| Let `--skip` cancel any pending task of that name | Rejected. In a bulk reset, `--skip effect:pay` would cancel the payments that just continue. |
| Derive a bulk reset's request ID from the flags too | Rejected. A second run, with the flag that a tenth of the workflows needed, would reset the others again. |
| Send the flags as new fields of the old operation | Rejected. A worker of 0.3.0 would ignore `--skip` during an upgrade. It refuses the new operation. |

The cost is a flag whenever a closed workflow had a timer, because reopening re-arms it. The rule also accepts resets that were refused: a changed request, or an order that does not commute.

`ResetExhaustiveTest` enumerates two timers, two effects, cancellations and resets of resets. Its oracle is the workflow's own list of awaited tasks.

| Records | Histories | Resets checked | Of them without a flag |
|---|---|---|---|
| 5, the default | 10,031 | 113,964 | 58,717 |
| 6, with `-Dpinlog.resetRecordCount=6` | 142,147 | 1,862,224 | 883,322 |

The transfer model checks `RESET_REPEATS_ONLY_NAMED_TASKS` from the stored decisions alone, and that catches the mutant which runs a skipped task.
300 seeds missed the mutant which drops an overdue timer silently, because random signals rarely build that history. The invoices' client now also sends it on purpose.
