# The Python and TypeScript effect loops lost finished work

Found by a model tester.

## How it showed

One paused node of three expired a lease of 30 s. A result that was ready during an outage was dropped. Progress that could not be sent ended the heartbeats without `lease_lost`, progress was dropped at a failure, and a JavaScript handler without a return value ran ten times.

## Cause

A heartbeat waited 20 s for a node. A retryable error of `complete` reached the poll loop, which only logged it. The loops had no deadline of their own, and repeated an invalid heartbeat unchanged.

## Fix

A request about a lease leaves a node after 1 s, which doubles. An outcome or an acknowledgement is repeated until it is stored or refused, or the loop stops. A timer reports a lease that has run out. A heartbeat omits invalid progress, and one precedes a failure.

The timer starts when a heartbeat's response arrives. Starting it with the request would report a lease as lost that the last retry of a long outage had renewed. A model tester then found that it reported the lease of a parked workflow as lost, whose heartbeats succeed with 0 ms. So it also waits for 3 s without an answer.

## Cost

A cluster that needs over 1 s gets such a request more than once. A failure with progress costs one more request.

## Test

`test_faults.py` and `faults.test.ts` have the same scenarios, which `LanguageClientsTest` runs against a node
