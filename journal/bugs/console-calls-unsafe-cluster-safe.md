# The console called a cluster safe that had no worker to spare

Found by a model tester.

## How it showed

It said "Safe, Any one node can fail" with two of three workers stopped, and while signals failed because the third node was drained. It also counted nodes without a worker as ready, said that no workflow has a deleted key, hid a remote effect's wait for a poll,
closed an expanded state at each refresh, and clipped 106 pixels of its tables in a window of 1,200.

## Cause

It inferred a missing worker from a node's avoidance of leadership, which a drain also causes, and required one worker instead of two.

## Fix

A node reports `worker_available`. A partition is safe with a spare voter and a spare worker, each on a node that can write and whose clock is accepted. A standby and a fenced primary say so.

## Test

`states.test.js`, in Chromium against the mock API. Real hung workers are not in a test.
