# One deeply nested payload ended every Python consumer of its group

Found by a model tester.

## How it showed

An append with 990 nested arrays made `run_consumer` raise `RecursionError` before it had a receipt.

## Cause

HTTP returned up to 1,000 levels as `data`, which Python's parser cannot read.

## Fix

A payload above 500 levels is returned as `dataBase64`.

## Test

`ApiJsonTest#deeplyNestedPayloadIsReturnedAsBase64`.
