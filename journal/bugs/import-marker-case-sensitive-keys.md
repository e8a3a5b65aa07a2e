# Distinct case-sensitive keys refused a marker

Found by a model tester of markers.

**Symptom.** A MySQL table had the `utf8mb4_bin` primary keys `x7a` and `x7A`, and its case-insensitive child had `x7a`. The importer stopped, and advised merging the keys.

**Cause.** The [key check](import-marker-key-padding.md) grouped the parent's keys under the child's collation.

**Fix.** Spellings are distinct keys if one unique index on the stream key holds them all. A key whose `_bin` collation takes precedence in a join
is compared only under that collation.

**Cost.** Two tables with unique keys may disagree on whether two spellings are equal. If one holds both, they count as distinct. The added time was not measured.

**Test.** The suite has no MySQL server. `verification/known-issues/checksums/harness/mysql_keys.py` checks 25 combinations, of which 7 failed on MySQL 8.4
without the fix. All pass on MySQL 5.7, MySQL 8.4 and MariaDB 10.11.
