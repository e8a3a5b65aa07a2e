# A quarantined stream that did not replay could not be closed

Found by a model, by reading.

## How it showed

`unpark` failed because no release replayed the stream, and a cancellation or a reset failed because of the quarantine.

## Cause

Only a successful `unpark` ended a quarantine.

## Fix

An `unpark` that cannot replay the stream replaces the quarantine with an ordinary parking, which names the replay's failure. It still answers `STREAM_PARKED`.

## Cost

After that `unpark`, a deploy that repairs the logic resumes the stream without another one.

## Test

`ImportedStreamTest#quarantinedStreamThatCannotReplayCanBeCancelledAfterAnUnpark`.
