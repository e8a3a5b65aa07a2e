# The command refused valid text with U+FFFD

Found by a model tester of the clients.

## How it showed

`stream append --data`, `workflow signal` and other commands exited with 2 for valid UTF-8 that 0.2.0 accepts.

## Cause

[The check for undecodable arguments](id-selects-another-workflow.md) took every U+FFFD for a replaced byte.

## Fix

Such an argument is compared with its bytes in `/proc/self/cmdline`, and refused only if they differ.

## Cost

None.

## Test

`ArgumentEncodingTest`
