# Imports and JDBC projections needed system views that 0.2.0 did not

Found by a model tester of projection rebuilds, clients and connectors.

**How it showed.** A database had revoked a system view from `PUBLIC`. Without `pg_stat_activity`, `import start` failed after it had created its slot. Without `pg_views`, a JDBC projection applied nothing. Without `pg_locks`, no role could read `pinlog_watermarks`.

**Cause.** Fixes since 0.2.0 read those views. A comparison of the SQL of both releases also found `pg_roles` in the termination of stalled sessions.

**Fix.** The importer terminates an earlier flush's backend only if it may read `pg_stat_activity`. Projections get the same facts from `pg_class`, `pg_depend` and built-in functions.

**Cost.** Without `pg_stat_activity`, the backend of an abandoned flush stays until a standby returns. Checks of correctness are not skipped: projections need `pg_lock_status()`, `pg_stat_get_archiver()`, `pg_get_viewdef()`, `pg_rewrite` and `pg_constraint`, and imports need `pg_attrdef` and `pg_collation`. `PUBLIC` has them by default, and the changelog names them.

**Attempt.** Finding the watermark view's rule through `pg_depend` did not remove the need for `pg_rewrite`: `pg_get_viewdef()` reads it as the caller.

**Test.** `PostgresDataTest.importNeedsNoAccessToSessionStatistics`, and `JdbcProjectionTest`, which runs with the three views revoked.
