# Epochs in batched log entries

## Problem

An epoch is the index of a log entry, but an entry is a batch of commands. Two changes in one entry would give two writers the same
epoch, and the second change would fence nobody.

The obvious rule, refusing a change whose current epoch equals the entry's index, is not enough. A stream handoff, a migration and an
import activation raise an epoch without touching the slot range. A range handoff later in the same entry passes its compare-and-set,
and the previous owner still holds a valid epoch for that stream.

## Options

| Option | Why not |
|---|---|
| Epoch = index and offset in the entry | An epoch could no longer be compared with a record's log index, which is how fencing is audited from the data |
| One entry per handoff | Safety would depend on the leader's batching, and acquiring a million streams would take a million entries |
| **Refuse the second change with `OVERLOADED`** | Chosen. Clients already retry it |

During an entry, the state machine remembers the stream types in which a stream's or bucket's epoch rose, and refuses range handoffs
over them. Different streams may share an epoch. Disjoint ranges of one scope may share one only with the same owner and generation.

A `MIGRATED` record carries the new epoch, because the new release writes it. So, within a stream, one epoch has one release.
At first, an append with two migrations got `OVERLOADED` as well, although no retry could succeed. It is now `INVALID_ARGUMENT`.

## Related decisions

- Epoch 0 never appends. Otherwise every client would own a stream until its first handoff.
- A handoff's request ID returns the original epoch only to the same handoff. Returning it to another owner would create two writers.
- Import fences are in the partition's cached catalog. Asking the import code on each append would add a database read to every step.
- A command that throws is rolled back to a savepoint and answered with a failure. Storage errors are not caught: they are local to one
  replica, so turning them into results would make replicas diverge.

## Can the tests fail?

Each check was removed in turn, and the 42 partition tests were run. Without the epoch check 13 failed, without the position check 10,
without deduplication 10, and without the release in a snapshot's key 1.
