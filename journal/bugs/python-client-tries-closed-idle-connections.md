# The Python client tried each closed idle connection with a backoff

Found by a model tester.

## How it showed

After two idle minutes with 64 pooled connections, a signal to a healthy node failed after 58 s.

## Cause

The node had closed them. Each cost an attempt and a sleep of up to 2 s.

## Fix

A connection with something to read is discarded before its use, and a failure discards all of that node's.

## Cost

One non-blocking read for each request.

## Test

`test_closed_idle_connection_costs_no_attempt`
