# A worker served the kept state of a deleted workflow

Found by a model tester of large states.

## How it showed

After a deletion and a purge, a gRPC query with an earlier `state_hash` still returned the state.

## Cause

[The cache of states that are read in parts](state-exceeds-response.md) answered without looking at the stream.

## Fix

Every part runs the query first.

## Cost

Each part encodes the current state again.

## Test

`StatePartCacheTest`.
