# A stale catalog made a JDBC projection apply records twice

Found by a model tester of projections.

## How it showed

A second database user built the dropped live schema again. Once it could use the first user's catalog, two records were applied twice, with no `error`.

## Cause

The first usable catalog with a build of the name was selected. The assumption that only one catalog can create the live schema ignored that it can be dropped.

## Fix

The live schema's `pinlog_watermarks` view depends on its catalog's `checkpoints`, in every release. That catalog is preferred, and any other one can neither commit a page nor rename the schema. Selection alone would have left a running owner with the previous secret able to write. A schema whose view was dropped is not checked.

## Cost

One query of the system catalogs per commit; not measured.

## Test

`JdbcProjectionTest.staleCatalogDoesNotWriteTheTablesOfAnotherCatalog`
