# Exact rows are reported as possibly incomplete

Found by a model, while it reran the scripts of earlier bugs.

## How it showed

After a deploy and its rollback during a database outage, the tables had all 10 rows, but the status said that they may be incomplete.

## Cause

Probably `JdbcProjectionRunner.mayHaveBeenRemoved`, which takes two missed generations for a removal of the projection.

## Fix

Not fixed, and no change was tried.

## Cost

None.

## Test

`verification/known-issues/leads/outage-marks-exact-rows-incomplete.py`, which is expected to fail.
