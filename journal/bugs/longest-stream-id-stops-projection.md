# The longest stream ID stopped a projection

Found by a model tester of stress.

**How it showed.** A projector that keyed rows by stream ID failed on a valid key of 1,024 characters.

**Cause.** A row key had the limit of a stream key, but a stream ID also has the type.

**Fix.** A row key may have 2,048 characters.

**Cost.** None.

**Rejected, or still open.** A second database user still cannot use a catalog that the first one owns. Granting it to everyone would let any user change the checkpoints.

**Test.** `ProjectionExactnessTest.longestStreamIdIsAValidRowKey`
