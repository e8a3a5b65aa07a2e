# The console showed wrong states and remedies

Found by a model tester of the console.

**Symptom.** Nodes with hung workers were ready. Searches missed keys with a slash, and failed on a key that was deleted in another type. Pages hid an unfinished cutover, collapsed spaces, kept deleted data, and broke on a timer at `Long.MAX_VALUE`. Two remedies were wrong.

**Cause.** The pages ignored `leadershipEligible`, `importing` and `STREAM_DELETED`, passed raw JSON to `Date`, and matched parking reasons loosely.

**Fix.** Each case is handled. A search without a match says that a stream without workflow code needs `TYPE/KEY`. The manual explains why open counts differ from `release list`.

**Cost.** A search for text with a slash makes more requests.

**Test.** `states.test.js`, in Chromium against the mock API.
