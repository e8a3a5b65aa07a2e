# A library's class prevented the return to 0.1.0

Found by a model tester of upgrades before their finalization.

**How it showed.** A state had a nested library's plain class with a `Currency` field. Its deploy succeeded at feature level 1, and its stream parked after a return to 0.1.0.

**Cause.** `FirstLevelScan` skipped the fields of every library class that is not a record.

**Fix.** It also reads the classes that states, events, rows, views, outputs, requests and results can contain, and the type arguments of logic and projectors. A library class that is only computed with stays accepted, and the fields of enums do not count.

**Cost and limits.** One more scan of outputs in a deploy at level 1, which was not measured. A library's plain class that reaches `createView` only as an `Object` is not seen.

**Test.** `DataClassCheckTest.firstLevelRefusesOnlyEncodedLibraryClasses`
