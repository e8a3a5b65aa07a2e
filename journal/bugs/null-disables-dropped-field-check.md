# A null disabled the check of dropped fields

Found by a model tester of projections.

**How it showed.** Lines of 100 EUR and of 1 without a currency, beside a kept tip in EUR, gave `USD: 101`.

**Cause.** [The check](dropped-field-check-by-name.md) omitted nulls when it compared the counts of dropped and received values.

**Fix.** Each dropped null may account for one received value.

**Cost and limits.** Beside a kept field of the same name, a default still passes unless the count of values matches only the dropped field: `schemas/kept-field-hides-downcast-default.py`.

**Test.** `DowncastTest`
