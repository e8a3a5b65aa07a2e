# An unfinished attempt could reopen another cluster's fence

Found by a model, by reading.

## How it showed

A cluster had an unfinished cutover attempt, and the source's schema then came to belong to another cluster's import. `import abort` reopened that import's fences, and so would the watchdog.

## Cause

Only the statements that install or remove objects checked the owner. The watchdog cannot ask the metadata group for the cluster's ID.

## Fix

The statement that closes or reopens a fence also compares the schema's comment. The watchdog and the probes take the cluster's ID from their own node.

## Cost

One catalog lookup in each such statement. The attempt stays unfinished, with a warning.

## Test

`PostgresCutoverTest#abortKeepsTheFenceOfAnotherCluster`. The watchdog uses the same resolver.
