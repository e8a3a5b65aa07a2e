# `--ramp 0` moved a version's workflows to an older handler

Found by a model tester of resets, migrations, ramps and the scan.

## How it showed

Version 2 ramped with a fixed handler. After `deploy --ramp 0`, its workflows ran the faulty handler of version 1.

## Cause

The worker counted a version as ramping only above 0%. The planner counted it at 0% too, and so gave it no supplier.

## Fix

The ramp's version prefers its own release at every percentage.

## Cost

During an upgrade, an older worker still uses the current release's handler at 0%.

## Test

`HandlerPlanningTest.rampOfZeroPercentKeepsTheVersionsOwnHandler`
