# A ramp replaced a converter for the streams outside it

Found by a model tester of ramps.

**How it showed.** If the last full deploy had omitted a bound upcaster, a ramp's faulty one replaced it for all streams, even at 0%, and the next deploy kept it.

**Cause.** A ramp took whatever the current release lacked for an addition.

**Fix.** It replaces only withdrawn code and the additions of ramps that no full deploy has reached. Its other changes are pending.

**Cost.** The deploy that passes such a ramp and omits the converter needs `--bind`, as it does if the current release has the converter.

**Test.** `BindingModelTest`, and the scenario `ramp-after-omitted-converter.txt`
