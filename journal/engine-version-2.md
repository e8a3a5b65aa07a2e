# Engine version 2

**Problem.** Model testers showed that [a stored set ignores `equals`](bugs/stored-set-ignores-equals.md), and that [entries and changed elements replay differently](bugs/tree-shape-decides-replay.md).
Both come from replacing every set and map by a tree in JSON order. Any fix changes the replay of stored histories, so it needs an engine version.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Fix or refuse | Make `HashSet`, `HashMap` and `TreeMap` work | Refusing a hand-written `equals`: it is the usual way to write an entity |
| Who gets version 2 | A logic version that is added at feature level 5. The assignment stores it, and each segment's pin repeats it | New streams of old versions: one version would have two behaviors, and a hotfix would have to be right for both |
| Sets of objects | A hash table, with a tree of JSON texts for the order | Insertion order: the manual promises sorted iteration, and a `HashSet` that the logic stores has no repeatable order |
| Sets of scalars, and of immutable records with the compiler's `equals` | The shared tree of version 1, because equal JSON and `equals` agree there | One class for all: each step would copy a large set of IDs |
| Entries | A tree of entry objects (`NodeMap`) | An entry that looks its key up again: it is wrong once the key is removed and added. Rebuilding the tree for each replayed record: both runs would refund the same wrong invoice |
| `TreeMap` or `HashMap` of decimals or enums | Each copy keeps the kind. JSON marks it by a space before the bracket, and an `EnumSet` or `EnumMap` by two | See below |
| An element without `equals` that has a second reference | The live step fails, and names the fix | Falling back to equal JSON, which guesses. Doing nothing: `open.remove(byId.get(id))` worked in version 1, and would silently stop |

A field's type is only `Map`, so the kind must be stored in snapshots, and in the states of migrations and resets. The field's initializer does not cover records or nested maps.
The scan's analysis would have become part of a frozen version. A marker member would have reached queries, projectors, migration diffs and version 1, each of which
would have to remove it, and a chunk caches only one text. Every JSON reader ignores a space. The cost is that a state which passes through a `JsonValue` loses the kind.

Handlers and converters serve both versions. Giving them version 2's codecs was a mistake: a model tester showed that the upgrade alone then
changed an unchanged handler's refund from one parcel to three. A handler now has the codecs of its task's stream, and a converter those of its receiver.

Each version writes arrays that the other refuses, so a signal between them stayed pending, and a timer from before a migration parked its workflow.
Version 1 cannot get a new replay rule, so the live step merges equal texts, as a sender on version 1 would, and stores the result as the delivered payload.
Version 2 reads equal elements into a tree, because a merge would have to guess which to keep. Clients' payloads remain strict.
A migration that returns version 1's tree of decimals is refused: the tree does not record whether it replaced a `HashMap` or a `TreeMap`.

Projectors keep version 1, because their rows name no engine version; they fall back to a hash table for an array that repeats a text.

## Cost

`StateSizeBenchmark`, CPU time of a step that adds one element to 10,000, median of three short trials in one run, on four cores of a heavily loaded machine. Equal code differed by up to 40% there.

| State | Version 1 | Version 2 |
|---|---|---|
| List of records | 8.0 µs | 7.7 µs |
| Map of records | 8.5 µs | 8.9 µs |
| The same, iterated in each step | 910 µs | 1,096 µs |
| Set of strings | 3.8 µs | 4.8 µs |
| Set of mutable elements | 523 ms | 56 ms |
| Set of immutable records with their own `equals` | 12 µs | **2.8 ms** |

The last set lost its sharing; with 100 elements, its step went from 5 to 15 µs. A persistent hash table would restore it. A `Map` by ID has no such cost.
A hashed set also holds the JSON text of each element on the heap. A release whose state has a set of mutable elements walks each new state once more, to find second references.
