# `run_consumer` acknowledged every batch of an `async def` handler

Found by a model tester.

## How it showed

50 records were acknowledged, and none was processed.

## Cause

The loop ignored the returned coroutine. Both languages did the same with a generator.

## Fix

Both loops refuse a handler that returns an awaitable or a generator, and release the batch. Running the coroutine was rejected: an event loop for each batch would break the handler's own connections.

## Test

`test_unfinished_handler_acknowledges_nothing`, and the same scenario in `faults.test.ts`
