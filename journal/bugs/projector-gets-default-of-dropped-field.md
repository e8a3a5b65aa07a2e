# A projector got a default in place of a field that a downcaster dropped

Found by a model that read the code.

**How it showed.** A batch in EUR was counted as USD, with no error, whether or not it completed its workflow.

**Cause.** The only conversion led through a downcaster, and then through an upcaster that fills in the field.

**Fix.** If the projector would get a dropped field with a value that the original has not under that name, upcasters are tried first. Without one the projection waits, and its error names the field. Deploying an upcaster repairs it.

**Cost.** The projector's upcasters run twice for a downcast event. A conversion that drops a field and derives another value under the same name now needs an upcaster too.

**Rejected, or still open.** Stopping at every downcast before an upcast would stop projections that never read the dropped field. A field that returns under another name is not detected.

**Test.** `ConsumerConversionTest.projectionWaitsInsteadOfReadingTheDefaultOfADroppedField`
