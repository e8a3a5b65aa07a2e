# A client gave up before it had tried every seed

Found by `NodeRemovalTest`, on overloaded cores.

## How it showed

With the first two of five nodes stopped, `pinlog cluster remove` failed after 2,113 ms with "Connection refused".

## Cause

The connect timeout applies if every connection has failed. Connections are created on first use, so seeds that a slow client had not tried yet did not count.

## Fix

The timeout also requires a connection for each seed.

## Cost

None measured. A client with many stopped seeds tries each before it fails.

## Test

`PinlogClientTest.connectTimeoutDoesNotExpireBeforeEverySeedWasTried`, which failed before the fix.
