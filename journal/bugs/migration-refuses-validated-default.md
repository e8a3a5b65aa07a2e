# A migration that gives a validated null field its default is refused

Found by a model tester of migrations. It is a regression of 2cd585b4.

**How it showed.** `field != null && field >= 3 ? field : 3` gets `CONFLICT`. A constructor's `AssertionError` for a sample fails the migration, even with `--drop-field`.

**Cause.** The samples are 1 and 2, and `SampleValues` catches only `JsonException`.

**Fix.** Not fixed, and no change was tried. The earlier change stays, because the bug that it fixes lost values.

**Test.** `verification/known-issues/handlers/migration-refuses-read-field.py`, which is expected to fail.
