# In a cluster with nodes of 0.3.0, a refused signal was in no list

Found by a model tester.

## How it showed

A sender on 0.3.0 recorded `SignalFailed` for an event that its upgraded receiver could not decode, and the receiver stored no refusal.

## Cause

Only later releases keep `INCOMPATIBLE_EVENT` pending, and the receiver answered as if its sender did.

## Fix

At feature level 3, that answer lacks `from_serving_release`, so 0.3.0 retries it.

## Test

`DeliveryTest#undecodableSignalStaysPendingForASenderOfTheThirdLevel`.
