# Slow downloads got small batches, listings and searches refused

Found by a model tester.

## How it showed

While six clients slowly read a state of 15 MB, another application's batch of 5 kB got `OVERLOADED`. It was a regression from 0.4.0.

## Cause

The size of a reservation, instead of that of the response, selected the buffer that had to have room.

## Fix

A request names the size of a response that cannot be dropped. A listing or a search has none, and its actual response is checked.

## Test

`ListingExecutorTest#searchReservesAfterItsIndexHasCaughtUp`.
