# A passed ramp supplies a faulty converter

Found by a model tester of ramps.

## How it showed

A deploy without an upcaster stored 50 cents instead of 500.

## Cause

`SupplierPlanner` ranked every passed ramp first. Ranking it last was `deploy-drops-ramped-converter-fix.md`.

## Fix

A three-way comparison for each converter, in `RampConverters`. The last current release precedes a passed ramp that is at 0%, or
whose baseline differs from the code in use. The baseline is the code that was in use when its ramp began. The first fix kept that of an
earlier ramp, so a model tester saw a rollback count as a hotfix (`rollbackBeforeASecondRampIsNoHotfixOfAConverter`). From level 3,
`ApplicationState.ramp_baselines` stores it, because a retirement deletes the manifest that had it.

## Cost

Two fingerprints for each converter of a retained release that has ramped. By reading: a ramp that began below level 3 has no
baseline, and wins unless it is paused. A changed nested library counts only if the ramp changed neither the converter nor a library.
An upcaster and a downcaster from one schema share a supplier. A ramp that already supplies a converter keeps it, even at 0%.

## Test

`SchemaCompatibilityTest.passedRampSuppliesAConverterUnlessItIsPausedOrLacksAHotfix`. `SupplierSimulation.checkConverter` expected
every passed ramp's code. It now records the code in use at each deploy, and the simulation also has ramps at 0%.
