# A former primary closed the fences that a promoted cluster had reopened

Found by a model tester of upgrades and promotions.

**How it showed.** The primary completed an import after its last cut, and failed. The promoted standby reopened all fences. The old primary then ran for 10 s with access to PostgreSQL, but not to the backup location. From then on 100 of 100 legacy writes were refused, signals got `NOT_CUT_OVER`, and the status counted no fenced bucket.

**Cause.** A node closes the open fence of a completed bucket with the source's attempt plus 1. The promoted cluster's "final" attempt was 2^62, so that sum exceeded it, and the source ignored every later reopening.

**Fix.** The final attempt is the highest `bigint`, so the source itself refuses every closing and accepts every reopening, whichever build sends them. A cluster that finds one of its live buckets at that attempt says so in `sourceWarning`, and its `import resync` refuses instead of reporting closed fences.

**Cost.** A cluster that replaces the promoted one, such as a restore of a later backup, needs `DROP SCHEMA` and `import resync`. The warning names both.

**Test.** `SourceFailoverTest#formerPrimaryCannotCloseTheFencesThatAPromotedClusterHasReopened`.
