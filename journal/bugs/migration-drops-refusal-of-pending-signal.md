# A migration dropped the refusal of a pending signal

Found by a model tester.

## How it showed

A wallet debited 300 cents and sent a credit. It migrated to a version without a `RefusalHandler`, the credit was refused, and nothing refunded it.

## Cause

A migration checked pending timers, effects and children, but no signals.

## Fix

It is refused while a signal is pending, if the source implements `RefusalHandler` and the target does not.

## Cost

Such a migration must be repeated for the workflows that had a signal in flight.

## Test

`MigratedInputTest#pendingSignalNeedsARefusalHandlerIfItsSenderHasOne`
