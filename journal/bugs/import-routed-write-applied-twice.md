# A write that was routed by NOT_CUT_OVER was applied twice

Found by a model tester of imports.

**Symptom.** A signal's first attempt was delayed, its retry got `NOT_CUT_OVER`, and the caller wrote to the legacy database. The bucket went live, and the first attempt was applied too.

**Cause.** `NOT_CUT_OVER` was never stored, so the documented routing acted on an error that was not final.

**Fix.** A signal with `final_if_not_cut_over` stores that refusal under its request ID, like any other. The documented routing sets it, and changes the route only on a final error.

**Rejected.** Storing every `NOT_CUT_OVER`. Release 0.4.0 documents a retry with the same request ID until the cutover, and such a caller would be refused for seven days.
The server cannot tell that retry from a delayed attempt: both have the same bytes, and arrive after a refusal and a cutover. Only the caller knows whether it takes the other route.

**Cost.** One replicated write and about 200 bytes for each such refusal. A caller that tries the legacy database first gets them only while a fence is closed.

**Tests.** `ImportedStreamTest#finalNotCutOverRefusesADelayedAttemptAfterTheCutover`, `#plainNotCutOverLeavesItsRequestIdUnused`.
