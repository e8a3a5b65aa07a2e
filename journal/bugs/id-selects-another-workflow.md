# An ID selected another workflow

Found by a model tester of the command line and the clients.

## How it showed

`--ids-from` cancelled `account/K1` for a key that ends with a space. Two Latin-1 arguments, or two Java strings with unpaired surrogates, named one workflow.

## Cause

The file reader stripped each line, the JVM replaces undecodable bytes with U+FFFD, and protobuf encodes an unpaired surrogate as `?`.

## Fix

A line with trailing whitespace names the stream that exists, and is an error if both do. The command refuses an argument with undecodable bytes, and the client an ID or a key with an unpaired surrogate.

## Cost

A lookup for each padded line, and a scan of each ID in the client (not measured).

## What failed

Refusing every padded line would have refused files as editors save them.

## Test

`RepairTest.idsSelectOnlyTheWorkflowsThatTheyName` and `PinlogClientTest.refusesIdsWithUnpairedSurrogates`
