# An undo upcast a signal that had been downcast

Found by a model tester.

## How it showed

After `--undo-migration`, a charge of 500 EUR counted as 500 USD, the default of an upcaster.

## Cause

A reset kept the delivered payload whenever its target could read it, also through an upcaster. That payload had been converted for another logic version.

## Fix

A record of another logic version is converted again from its original. The delivered payload is used only if no route remains, and the target reads it without an upcaster.

## Test

`MigratedInputTest#undoAppliesADowncastSignalAsItWasSent`
