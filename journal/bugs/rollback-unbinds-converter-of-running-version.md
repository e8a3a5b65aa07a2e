# A rollback unbound a converter that a running version needed

Found by a model tester. The [fix for rolled-back upcasters](rolled-back-upcaster-changes-projection.md) had caused it.

## How it showed

Version 2 merged `Paid` into `Settled` with an upcaster, which version 3 omitted. After `rollback --to 1 --keep`, the workflows of version 3 refused `Paid`. When version 3's code was deployed again, its projector skipped each `Paid` of version 1 without an error.

## Cause

The rollback asked only the restored logic whether the converter was needed.

## Fix

The converter stays withdrawn or suspended if a withdrawn or suspended version cannot read its source. Otherwise the rollback unbinds it and prints that. A new version that passes the withdrawn one, and has neither the source nor the converter, is then refused until `--bind` decides.

## Cost

A faulty converter that such a version needs takes `--bind KEY=none`.

## Test

The scenario `rollback-keeps-converter-of-later-version.txt`.
