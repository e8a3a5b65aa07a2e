# A supplied upcaster refuses batches

Found by a model tester of deploys.

## How it showed

After an upcaster that returns a list was deleted from the repository, a batch of two events got `UNKNOWN_VERSION`. The deploy had not warned.

## Cause

Replay uses only the release of the stream, so a record stores the converted input, and engine version 1 reads one such payload.

## Fix

Not fixed: several delivered payloads need a new engine version, which the runs in flight would not have. The deploy now warns, and the signal is refused with nothing stored. Refusing the deploy was rejected: 0.2.0 documents the deletion, and the upcaster could never be removed after its producers have gone.

## Cost

None.

## Test

`SchemaCompatibilityTest.warnsOfADeletedUpcasterThatReturnsAList`
