# `Map<Period, V>` failed each step

Found by a model tester of unconfirmed leads.

**How it showed.** The release deployed, and each step that filled the map failed with `ClassCastException`.

**Cause.** `Period` is not `Comparable`.

**Fix.** Periods sort by years, months and days. No stored state has such a key, because the first insertion failed.

**Cost.** None.

**What failed, and what remains.** Nothing else was tried.

**Test.** `ReplayEquivalenceTest.historyReplays`.
