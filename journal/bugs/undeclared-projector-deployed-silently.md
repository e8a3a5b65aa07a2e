# A projector that blocks cancellations deployed without a warning

Found by a model tester of tasks.

**How it showed.** A projector with neither `ignoresStateChanges` nor `applyReset` deployed normally, and the first urgent cancellation failed with `PROJECTOR_INCOMPLETE`.

**Fix.** The deploy warns of it, and of one that lacks `applyCancellation`. A refusal would break the releases that 0.4.0 accepts.

**Cost.** `--fail-on-warning` refuses such a release.

**Test.** `ManifestCatalogTest.deployWarnsOfAProjectorThatWouldRefuseCancellations`.
