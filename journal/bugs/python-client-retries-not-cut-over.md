# The Python and TypeScript clients hid `NOT_CUT_OVER` for 60 s

Found by a model tester.

## How it showed

A caller that routes by that error waited 59 s, during which the legacy database was writable.

## Cause

The clients retried every retryable code.

## Fix

They raise it at once, as the Java client does. After an attempt that may have executed they continue, because the error says nothing about that attempt. Both can ask for a final refusal.

## Test

`test_cutover.py` and `cutover.test.ts`
