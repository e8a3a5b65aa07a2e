# A reversal dropped the handler of a patched ramp

Found by `RolloutPropertyTest`, at seed 3677.

## How it showed

A JAR ramped a version that its patch served. The reversal of an earlier takeover then gave that version the current release's handler.

## Cause

`PreferredHandlerPlanner` recognized a later ramp by its JAR, which differs from the version's release after a patch.

## Fix

It also recognizes the ramp by its version.

Two of 30,000 seeds still fail, in the planner; neither was run on a cluster, and no fix was tried. In seed 19478, the release that was current before the takeover has been retired, so the reverted JAR stays current. In seed 17689, a later deploy repeats the reverted handler, and replaces that of a ramp.

## Cost

None.

## Test

`RolloutPropertyTest`. Its `knownIssueSelectsAnotherHandlerAfterAReversal` expects the two failures.
