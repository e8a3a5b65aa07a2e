# A reversal dropped the handler of a patched ramp

Found by `RolloutPropertyTest`, at seed 3677.

## How it showed

A JAR ramped a version that its patch served. The reversal of an earlier takeover then gave that version the current release's handler.

## Cause

`PreferredHandlerPlanner` recognized a later ramp by its JAR, which differs from the version's release after a patch.

## Fix

It also recognizes the ramp by its version. Seed 43329 showed the same gap for the takeover's own ramp, whose handler stayed preferred after the reversal.

## Cost

None.

## Test

`RolloutPropertyTest`.
