# `projection wait` accepted the watermark of other tables during an outage

Found by a model tester of clients and connectors.

## How it showed

After a change of `type` or `jdbcSecret`, with the database unreachable, the wait succeeded for a record that no table had.

## Cause

The partition's copy of the watermark did not say which build had reached it.

## Fix

The copy names the version, the stream type and the secret. Without a checkpoint, the status describes that build, and a wait accepts neither another type nor another secret.

## Cost

A few bytes for each report. A copy that 0.2.0 wrote is still taken for the deployed build's until it is replaced.

## Test

`ProjectionExactnessTest.statusWithoutACheckpointDescribesTheBuildOfItsWatermark` and `watermarkOfAnotherDatabaseCoversNoRecord`
