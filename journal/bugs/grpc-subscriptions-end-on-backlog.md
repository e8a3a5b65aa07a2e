# Two gRPC subscribers with a backlog ended each other's calls

Found by a model tester.

## How it showed

Their prefetched pages filled the node's buffer, and the calls ended with `UNAVAILABLE`. It was a regression from 0.4.0.

## Cause

The fix that reports an outage to a subscriber also reported the node's own dropped pages.

## Fix

A lasting subscription reads such a page again.

## Test

`SubscriptionReaderTest#lastingSubscriptionOutlivesAFullBuffer`.
