# A rollback timed out after an upgrade with many deploys

Found by a model tester. The [recall of every deploy](upgrade-forgets-replaced-handlers.md) had caused it.

## How it showed

After 280 deploys on 0.3.0 and `finalize-upgrade`, a rollback timed out after 30 s.

## Cause

Each plan of an application without a binding table analyzed every retained JAR, within one request.

## Fix

Only the conversion, a deploy and a patch recall the deploys. They share one preparation, of which each poll runs about a second, and report its progress. Any other rollout writes the table at once, and records in the code histories that the next deploy or patch must recall them.

A limit on the number of JARs would have forgotten fixes again. Stopping at 64 entries in each history bounds nothing if one handler rarely changes.

## Cost

The first deploy or patch can wait for the analysis. Each poll of a deploy reads the application's state once more.

## Test

`PatchPreparationTest#rollbackAfterAnUpgradeAnalyzesNoEarlierDeployAndEachPollOfADeployOne`, and the scenario `rollback-before-upgrade-recalls-deploys.txt`.
