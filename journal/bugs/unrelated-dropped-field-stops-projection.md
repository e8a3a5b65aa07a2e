# An unrelated dropped field stopped a projection

Found by a model tester of projections.

**How it showed.** `{id: 7, customer: {id: 9}}` was downcast to `{id: 7}` and upcast to `{id: "7"}`. The projection stopped, although it ran on 0.2.0.

**Cause.** [The check](dropped-field-check-by-name.md) took one converted value for the default of one dropped value.

**Fix.** It passes if the kept field of that name has at least as many values as the events, or if each received string includes one of them.

**Cost and limits.** Values cannot distinguish a conversion from a default, so one default beside one kept field of its name passes again, as in 0.2.0: `schemas/kept-field-hides-downcast-default.py`. Several values that are computed from one kept value can still stop a projection: `schemas/repeated-derived-value-stops-projection.py`.

**Test.** `DowncastTest`
