# A restart forgets a refused schema

Found by a model tester of projections.

## How it showed

After a restart during a database outage, `projection wait` confirmed a missing row.

## Cause

By reading: the refusal is only in memory.

## Fix

Not fixed, and no change was tried.

## Cost

None.

## Test

`verification/known-issues/standbys/restart-confirms-record-of-refused-schema.py`, which is expected to fail.
