# A cutover was `verified` under an unchecked release

Found by a model, by reading.

## How it showed

A release that was deployed just before a change log's marker had not folded the streams, but the status said `verified`.

## Cause

The background check is abandoned at the marker, and a bucket counted as verified with a checkpoint of mixed releases.

## Fix

Such a bucket no longer counts. At the marker, the buckets that the background check has finished take over its releases. Waiting for the check was rejected: the legacy writers have stopped by then, so all writes would wait for a fold of every stream, to avoid parking streams that a deploy resumes.

## Cost

One more metadata write before the marker is applied, only after such a deploy.

## Test

`MappingVerificationTest#deployDuringTheFenceOfAChangeLogDoesNotProlongIt` and `#deployThatIsCheckedBeforeTheMarkerKeepsTheBucketsVerified`.
