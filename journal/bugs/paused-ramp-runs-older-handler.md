# `--ramp 0` moved a version's workflows to an older handler

Found by a model tester of resets, migrations, ramps and the scan.

## How it showed

Version 2 ramped with a fixed handler. After `deploy --ramp 0`, its workflows ran the faulty handler of version 1.

## Cause

The worker counted a version as ramping only above 0%. The planner counted it at 0% too, and so gave it no supplier.

## Fix

Not fixed. 73b33dff let the version prefer its own release at 0%, and was undone because it [ignored hotfixes](paused-ramp-ignored-hotfix.md). A fix has to record whether the ramp or the current release came last, from feature level 3.

## Test

`verification/known-issues/histories/ramp-runs-faulty-handler.py`, which is expected to fail.
