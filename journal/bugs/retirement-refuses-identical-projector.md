# A retirement is refused for an identical projector

Found by a model tester of ramps.

## How it showed

The fallback projector called a static method of the logic.

## Cause

By reading: its fingerprint includes `@Workflow(version)`.

## Fix

Not fixed, and no change was tried.

## Cost

None.

## Test

`verification/known-issues/ramps/retirement-refuses-identical-projector.py`, which is expected to fail.

The [binding table](../bindings.md) has since fixed this, and a scenario has replaced the script.
