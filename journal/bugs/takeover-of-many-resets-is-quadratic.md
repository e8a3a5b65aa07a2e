# A takeover was quadratic in a stream's resets

Found by a model tester of takeovers.

**How it showed.** One workflow had 300 resets, one after every 200 signals. Its takeover took 55 s, and a replay of its history about 1 s.

**Cause.** The repetition of each reset read the history from position 0 three times: for its target, for the state there, and for the pending tasks. That of a migration read it twice.

**Fix.** The scan that finds the stored states keeps the digest and the pending tasks before each of its last 32 segments, and a repetition starts at the segment of its target. The takeover took 3.6 s, in one run on a shared machine.

The comparisons at positions up to 400 also bypassed the replay throttle, which would have counted each as a whole page. They now wait for it once per 400 records, and each counts 50 more for its requests. That number is an estimate, and the effect on the latency of steps was not measured.

**Limit.** A reset still reads every record after its target. One whose target precedes the last 32 segments starts at position 0.

**Test.** `ResetTakeoverTest#comparisonStartsAtTheSegmentOfTheTarget` counts the reads of position 0: 125 for 40 resets without the fix. `ResetExhaustiveTest` plans each reset from its target's segment too. `ThrottleChargeTest` covers the accounting.
