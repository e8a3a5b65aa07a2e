# A second database user could not run a projection

Found by a model tester of outside systems.

## How it showed

Of two projections in one database with different users, one failed with `permission denied for schema pinlog_projections`.

## Cause

All checkpoints were in one schema, which belonged to the first user.

## Fix

A user without `CREATE` on that schema gets its own, and its own names for builds. Granting the shared one to everybody would have let any user change any checkpoint. A model tester then showed that a rotation to a member role selected an empty schema, so a projection now stays in any usable schema that has its builds.

## Cost

One query when a partition changes its owner.

## Test

`JdbcProjectionTest.userWithoutAccessToTheCatalogRunsAndRebuildsItsProjection`
