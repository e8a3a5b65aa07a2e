# Workflow state: rollback, snapshots and JSON

## Problem

Three requirements meet in the state object. A rejected or uncommitted step must leave nothing behind, although users
write mutable classes. A workflow restored from a snapshot must decide exactly as one that stayed in memory. And the bytes
of a decision must never change, because digests cover them.

The second is the subtle one. A `LinkedHashSet` in memory iterates in insertion order, while its canonical snapshot is
sorted. Both encode to the same JSON, so comparing the JSON after a round trip passes, and the next step that iterates the
set still diverges. Two fields that share one list have the same problem.

## Options

These were weighed by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Require immutable states | `record(List<T>)` is not immutable, and erasure hides that until run time |
| Freeze collections after each step | `state.items.add(x)` throws, and the fields of a plain class stay mutable |
| Rehydrate after a failure | Rejections are ordinary traffic, and each would cost a read and a replay |
| Keep the state as JSON between steps | Correct, but replay parses and writes the whole state for every event |
| Normalize after each event, copy before each step | Chosen |

Normalizing rebuilds the state as decoding would, without the text: sorted sets and maps, and no shared mutable objects.
It is free for deeply immutable types. During replay the engine owns the state, so it keeps a collection of immutable
elements that is already normalized, and an identity set catches the second reference to one. A live step copies first,
which is linear in the size of the mutable part. `WorkflowInstance` is then a value, and the worker needs no undo logic.

The first version counted `Optional`, `JsonValue` and sealed types as mutable, so that a null `Optional` could become an
empty one. That made a growing list of such records cost a rebuild per element on every replayed event. They now count as
immutable when their contents are, and a null one is an error on encoding.

The first version also kept any `ArrayList` during replay. That was a bug: if the logic put a `static final` empty list in
the state, the next replayed event modified the constant, which live execution never did because it copies first. Now only
collections that the engine created are kept.

Still linear per replayed event: byte arrays, and collections whose elements are themselves mutable.
Large collections have since become [shared between states](worker-step-path.md).

## Why not Jackson's data binding

Jackson parses, and resolves generic types. Binding and writing are ours, because one traversal has to supply four things
that must agree: strict reading, frozen output, normalization, and the shape that deploys compare. Releases cannot see
Jackson's annotations anyway. Fields are read directly instead of through accessors, so nothing can be left out of a snapshot.

## Evidence

`EngineTest` runs a workflow that iterates a `HashMap` and a `LinkedHashSet` and aliases a list, over seeded random
interleavings, and restores a snapshot at every prefix.
