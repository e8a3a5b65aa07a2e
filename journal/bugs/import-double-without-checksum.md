# A missing update of a `DOUBLE(M,D)` did not stop the cutover

Found by a model tester of imports. It was a regression of 5b96cb34, and was never released.

**How it showed.** The source had the price 2500, and the workflow went live with 19.99, reported as not verified.

**Cause.** The marker's SQL omitted such a column's checksum, to avoid a false gap.

**Fix.** The checksum is back. A false gap stops the cutover, which is the safer error.

**Test.** None in the suite, which has no MySQL server. The tester's script, with MySQL and Debezium, passed once after the fix.
