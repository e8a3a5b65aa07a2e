# After a pause, the Java client failed a valid signal without a retry

Found by a model tester of clients and connectors.

## How it showed

A refused signal became valid, and was sent again within 2 s after its node had resumed. It failed at once with `ATTEMPT_SUPERSEDED`.

## Cause

For 2 s after a pause, the fence counted every request as sent before the pause, although the Java client echoes a time of the node.

## Fix

The pause does not count for a call below 50 ms of age that echoes a time. The echo already shows whether it can precede the refusal.

## Cost

An older call, or one of a client of 0.2.0, can still get that retryable error in those 2 s.

## Test

`RefusalFenceTest.localPauseDoesNotSupersedeANewCallThatEchoesALaterTime`, which failed before the fix.
