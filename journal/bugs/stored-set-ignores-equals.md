# A stored set ignored `equals`

Found by a model tester who wrote a first application.

**How it showed.** A `contains` guard on a `HashSet<Invoice>` paid an invoice twice. Three parcels of one weight became one. A `TreeMap` of decimals missed 2.50 after a `put` of 2.5. The deploy and the test kit passed.
No JDK map with enum keys could be iterated, because each refusal of the scan recommended what the other refused.

**Cause.** The engine replaced each set and map by a tree that compares JSON texts, decimals also by scale, and enums by name.

**Fix.** [Engine version 2](../engine-version-2.md), for new logic versions. It also keeps the order of an `EnumMap`, so the scan accepts one in a state. A deploy warns of each affected collection of a version that stays on engine version 1.

**Cost.** A large set of records with their own `equals` is copied in each step. Projectors keep the old collections.

**Test.** `CollectionSemanticsTest`, `DataClassCheckTest` and `ManifestCatalogTest`.
