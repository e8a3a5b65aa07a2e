# A repeated bulk reset did too much, or too little

Found by a model tester of public bug reports of other systems.

## How it showed

A repeated `--undo-close` discarded the valid completion that followed the first run. A second `--to 0` after new signals exited with 0 and reset nothing.

## Cause

An undo had a random request ID, and `--to` a fixed one whose duplicates counted as done. The arguments cannot tell a resumed command from a second incident.

## Fix

Every bulk target derives its request ID. A workflow that has that ID is skipped if the command has nothing new to discard. Otherwise it is unchanged and reported as a failure, which asks for a new `--request-id`.

## Cost

One more lookup for each workflow. A second incident with the same arguments needs `--request-id`, and a resumed command reports the workflows that have since changed.

## Test

`RepairTest.repeatedBulkResetNeitherResetsAgainNorHidesNewChanges`
