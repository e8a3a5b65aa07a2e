# One declaration and one state machine for tasks

## Problem

About 25 files in seven modules named the signal's decision or record kind. An unknown kind ran as an effect in the worker, and as a timer in the test kit.
The test kit had its own retries, kept results and delivery, which [had differed from the cluster's](bugs/test-kit-differs-from-cluster.md) and [lost outcomes](bugs/test-kit-discards-outcomes.md).

## Options

They were compared by reasoning. Only the chosen ones were built.

| Option | Outcome |
|---|---|
| A sealed interface with one class for each kind | Rejected. `api`, `engine` and the test kit compile for Java 17, which checks a switch for completeness only over an enum. |
| An enum in `api`, with one value for each property | Chosen. The store derives tasks too, so the declaration cannot be in `engine`. Callers ask for a property, so a kind that combines existing ones needs no change in them. |
| A transition function that returns commands, which each host interprets | Rejected. Each host would again hold the sequence of one attempt, and the test kit could not switch over commands completely. |
| One machine that calls a host interface | Chosen. It has no clock, thread or I/O, and a new method fails the build of both hosts. |

## What stays separate

- The test kit retries a pending signal once in each `advanceTime`. The cluster's backoff of 30 s would be 691,200 attempts in 240 days.
- The test kit has no deployment, so it takes a handler from the current release, or else from the stream's own.
- Admission, quotas and the batches of timers are the worker's. They decide when an attempt starts, and not what it means.
- A cancellation of a task is a switch in `TaskRepair`, because the test kit has none.

## What changed in behavior

A kept result no longer needs a handler to be applied. The test kit now truncates a failure's message, and counts a discarded result as an attempt, as the cluster does.

Seed 123 of the transfer model then parked a stream for good. A migration had overtaken an attempt, whose result only the old version read, and a kept result no longer yields to another handler.
Seed 1289 did the same with a `rollback --park`, which suspended the result's downcaster, after a first fix that covered only migrations.
Such a result is now dropped, as if its owner had died before the append, and the attempt is repeated. Making the migration wait for running attempts was rejected: one can take hours, or run on a former owner.
A result that was kept before the change still parks the stream if that cannot read it, until an operator discards it.
