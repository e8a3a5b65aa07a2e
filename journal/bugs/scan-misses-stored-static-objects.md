# The scan missed a static list behind a field, and three uses of hash order

Found by a model tester who wrote a first application.

**How it showed.** `claim.documents = DEFAULTS; claim.documents.add(x)` put one customer's invoice in another's state, as did `getOrDefault(key, DEFAULTS).add(x)`.
A sort of hashed entries by value, a `HashMap` copy of `Map.of`, and the sets of a downstream collector passed the scan, and their workflows parked after a restart.

**Cause.** The analysis of static objects followed a field to its owner, but not to the values stored in it, and followed no JDK container. The container model dropped an unordered source at every sort and copy, and passed no elements to downstream collectors.

**Fix.** The analysis follows a static object through fields, setters, constructors, containers, defaults and lambdas. It does so only along the control flow of one step, because the engine copies the state between steps, and not for a constant that cannot change.
The points-to analysis was rejected for this: it ignores order, so it would refuse a default list in `createInitialState`. A hotfix may keep a finding of the release that it replaces, with a warning.

**Cost.** Only a sort by an entry's value counts as having ties, because `comparing(Item::id)` is correct and looks like `comparing(Item::priority)`. `LibrarySurvey` gives the same 26 results as before for six of its eight libraries, some in older versions; the other two were not run.

**Test.** `IndirectFlowScanTest`.
