# A change log's case-insensitive key split an entity

Found by a model, by reading.

## How it showed

Rows with the keys `abc` and `ABC`, which MySQL's default collation treats as equal, became two streams, and the cutover was verified.

## Cause

A change log does not show collations, and the marker's checksums use each row's own spelling.

## Fix

The marker's SQL groups the keys of all mapped tables as the source compares them, and names one that has two spellings. The importer then cuts nothing over. Refusing such collations, as for PostgreSQL sources, would refuse most MySQL tables.

## Cost

One more scan of the keys while the writers are stopped, and a sort of MySQL's text keys or PostgreSQL's case-insensitive ones. MySQL's keys in different collations, and keys that differ in trailing spaces, are not matched.

## Test

`PostgresValueTest#markerNamesAKeyWithTwoSpellingsThatTheSourceTreatsAsEqual`, `#markerNamesAnAmbiguousKeyOfTypeCitext` and `FenceMarkerTest#markerWithAnAmbiguousKeyCutsNothingOver`. The MySQL form has no test of an ambiguous key; it was run once on MySQL 8 and MariaDB 10.11.
