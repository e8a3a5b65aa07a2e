# An oversized output refused a valid signal

Found by a model tester of deploys, deliveries and resets.

## How it showed

The receiver's step emitted an event above 4 MiB. The sender recorded `SignalFailed`, so a fix came too late.

## Cause

Every `LIMIT_EXCEEDED` of a step counted as the release's refusal of the signal.

## Fix

A signal's size is checked when it is sent, so that failure leaves the delivery pending.

## Cost

None known.

## Test

`DeliveryTest.oversizedOutputOfTheReceiverLeavesTheSignalPending`
