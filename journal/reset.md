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
