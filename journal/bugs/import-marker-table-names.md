# The marker's SQL failed for table names that the import accepts

Found by a model tester of imports.

## How it showed

`claims` for `legacy.claims`, or `Claims` for `"Claims"`, was imported, but the SQL failed with 42P01.

## Cause

The SQL resolved the name as an SQL identifier. The importer matches any schema and letter case.

## Fix

PostgreSQL's SQL matches the catalog by the importer's rules. Of several tables it prefers one in the `search_path`, as before, and otherwise fails and names them. MySQL's SQL matches any letter case.

## Cost

MySQL's SQL looks for an unqualified name only in the current database, because another one may hold a copy that the log does not cover.

## Test

`PostgresValueTest#markerResolvesTableNamesAsTheImporterDoes`. The MySQL form was run once on MySQL 9.6 and MariaDB 10.11.
