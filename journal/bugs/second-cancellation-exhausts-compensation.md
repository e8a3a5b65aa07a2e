# A second cancellation request used up a refund's attempts

Found by a model tester.

## How it showed

Five attempts with a backoff of an hour ran within a second, while a schedule repeated its request.

## Cause

Each accepted or repeated request ended the backoff of every effect before its own position, which includes the compensations of the first.

## Fix

Only an effect that precedes the first request loses its backoff.

## Cost

One read of the stream for each pending effect.

## Test

`ChildTest.firstCancellationRequestEndsTheRetriesOfEarlierEffectsOnly`, which had asserted the extra attempt
