# The retry of a refused deletion took a stream from its writer

Found by a model tester.

## How it showed

A deletion got a final `NOT_FOUND`, and a writer then created the stream. The deletion's retry got the stored refusal, but the writer's next append got `STALE_EPOCH`. It was a regression from 0.4.0.

## Cause

The fence preceded the command that checks the request's outcome.

## Fix

The outcome is read before the fence.

## Test

`DeletionConsentTest#retryOfARefusedDeletionLeavesTheWriterAlone`.
