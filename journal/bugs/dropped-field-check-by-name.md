# The check of dropped fields missed defaults and stopped a correct projection

Found by a model tester of projections.

**How it showed.** A batch of 100 EUR and 1 USD gave `USD: 101`. A batch's dropped `id` stopped a projector whose events had another `id`.

**Cause.** [The check](projector-gets-default-of-dropped-field.md) compared sets of values by field name.

**Fix.** It counts occurrences, and accepts a field whose values, in order, are those of a kept field.

**Cost and limits.** It compares values, not data flow. A default that equals the value of a kept field can pass. A derived value can stop a projection if a dropped field has its name.

**Test.** `DowncastTest`
