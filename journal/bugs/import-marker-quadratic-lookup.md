# The marker's SQL was quadratic in the mapped tables

Found by a model tester of imports. It was a regression of 5b96cb34, and was never released.

**How it showed.** With 5,000 tables, of which 30 were mapped, it took 7 to 8 s while the writers were stopped.

**Cause.** Each lookup joined every table with every mapped name.

**Fix.** A lookup first selects the tables whose name occurs in the mapped name. The tester's script then took 0.24 s.

**Test.** None for the duration. `PostgresValueTest` covers the lookup's results.
