# The shape of a tree decided differently live and on replay

Found by a model tester of replay.

**How it showed.** Logic read a `Map.Entry` after `iterator.remove()`, and refunded another invoice in 6 of 20 workflows. Other logic changed an element of a `HashSet` and then removed it, and 9 of 24 workflows kept it. Both failed `pinlog replay`, and parked after a restart.

**Cause.** A `TreeMap` removes a node with two children by copying its successor into it. A search for a changed element depends on the path to it. A live step rebuilds each tree, and a replay keeps it for a page, so their shapes differ.

**Fix.** In [engine version 2](../engine-version-2.md), a mapping has one entry object, and a set finds mutable elements by their hash codes. Engine version 1 keeps both faults, because its histories hold their results.

**Cost.** One more object for each entry of a map that is small or is iterated.

**Test.** `CollectionSemanticsTest` compares the JDK, live steps, snapshots, a migration and replays.
