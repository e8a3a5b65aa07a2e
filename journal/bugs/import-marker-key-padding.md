# A marker missed equal keys with trailing spaces, in different collations or behind two foreign keys

Found by model testers of connectors and catalogs.

**Symptom.** A key that was `char(3)` in one table and `char(5)` in another went live as two workflows.

**Cause.** The [key check](import-change-log-key-spellings.md) kept trailing spaces, compared the weights of different MySQL collations, and followed one foreign key.

**Fix.** PostgreSQL's SQL follows every foreign key, and trims the keys if `char` columns pad them differently. MySQL's groups all keys once under each
table's collations, and names a group only if it has a row of such a table.

**Cost.** One sort per distinct collation. With one, 300,000 keys of MySQL 8.4 took 2.0 s instead of 1.9 s (one run).

**Test.** `PostgresValueTest#markerNamesAKeyWhoseSpellingsDifferInPadding` and `#markerFollowsAChainOfForeignKeys`. The suite has no MySQL server:
18 combinations of types and keys were run once each on MySQL 8.4, MySQL 9.6 and MariaDB 10.11.
