# A split during a refused change of version discards the live rows

Found by a model tester of clients and connectors.

## How it showed

One partition had deleted a stream, so version 2 waited there. Another split, and every row read failed from then on.

## Cause

Both halves compute only the deployed version, and then discard the rows from before the split.

## Fix

None yet, and none was implemented. The state machine that cancels a split cannot see another partition's deletions. Keeping the inherited rows would freeze them. The remaining design gives each half a live build of the inherited version, which the new half must first learn from its parent.

## Cost

None.

## Test

`sources/split-during-refused-version-change-destroys-rows.py`, which is expected to fail.
