# A write that was routed by NOT_CUT_OVER was applied twice

Found by a model tester of imports.

**Symptom.** A signal's first attempt was delayed, its retry got `NOT_CUT_OVER`, and the caller wrote to the legacy database. The bucket went live, and the first attempt was applied too.

**Cause.** `NOT_CUT_OVER` was never stored, so the documented routing acted on an error that was not final.

**Fix.** A signal with `final_if_not_cut_over` stores that refusal under its request ID, like any other. The documented routing sets it, and changes the route only on a final error.

**Why no default serves both callers.** Release 0.4.0 documents two reactions to `NOT_CUT_OVER`: write to the legacy database, or retry until the cutover. Compare two executions:

| | A routing caller | A retrying caller |
|---|---|---|
| 1 | Sends attempts 1 and 2; the network delays attempt 1 | Sends attempt 1 |
| 2 | Attempt 2 gets `NOT_CUT_OVER` | Attempt 1 gets `NOT_CUT_OVER` |
| 3 | The caller updates the entity's row | Another program makes the same update |
| 4 | The bucket goes live | The bucket goes live |
| 5 | Attempt 1 arrives, and must be refused | Attempt 2 arrives, and must be applied |

An attempt has no number, no time and no token from an earlier answer, and a proxy hides its connection. Pinlog thus receives the same bytes at the same times in both, and does the same at step 5.
With any number of delayed attempts, the same holds for each later retry. So the request must say which caller it is from, and an existing program's request does not.

**Rejected defaults.** Each was examined on paper, and none was built.

| Default | What it breaks |
|---|---|
| Store every `NOT_CUT_OVER` | Every retrying caller is refused for seven days. A caller that tries Pinlog first exhausts the quota of refusals during a long import |
| Refuse the ID only if a legacy change of the entity arrives after its `NOT_CUT_OVER` | The right column. Behind a lagging feed, earlier changes also arrive after the refusal, so an ordinary cutover would refuse the retries of its busiest entities |
| Refuse the first attempt after the cutover with a retryable error | Two delayed attempts still apply the write twice |
| Return a token that a later attempt must repeat | Every existing retrying caller, because none repeats it |

Under the default, a routing caller is safe if it obeys the general rule for errors that are not final: it changes the route only if every attempt was answered with `NOT_CUT_OVER`.

**Cost.** One replicated write and about 200 bytes for each such refusal. A caller that tries the legacy database first gets them only while a fence is closed.

**Tests.** `ImportedStreamTest#finalNotCutOverRefusesADelayedAttemptAfterTheCutover`, `#plainNotCutOverLeavesItsRequestIdUnused`.
