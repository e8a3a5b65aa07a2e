# A rolled-back upcaster still changed what a projection counted

Found by a model tester.

## How it showed

Version 2 added a wrong upcaster from `Dropped` to `Delivered`. After its rollback, another application's projection counted each `Dropped` of version 1 as a delivery, also in a rebuild. After `--park` it stopped.

## Cause

A rollback kept every converter that its target lacks, because the withdrawn version may have stored events that need it. But this one converts between two events of the restored logic.

## Fix

A rollback or a reversal unbinds a converter that its target lacks if the restored logic reads its source and its results directly, under different names. `--bind KEY=keep` keeps it. A later `--bind KEY=none` is accepted and does nothing.

A converter between two schema versions of one name stays. It changes no count, and a projection that reads only one of them would stop.

## Cost

What a projection has counted while the converter was bound stays until a rebuild. A converter that an earlier release has left withdrawn still needs the flag.

## Test

The scenario `rollback-unbinds-converter-between-distinct-events.txt`.
