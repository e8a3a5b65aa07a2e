# Queries of a recursive view took gigabytes of native memory

Found by a model tester of steps.

**How it showed.** With 32 clients that queried a view with an infinite recursion, a worker with a heap of 320 MiB had 2,486 MiB resident.

**Cause.** The fix for replays that overflow a cold stack started a thread with a 64 MiB stack for each overflow.

**Fix.** At most two such threads run at a time.

**Cost and limits.** Other calls that overflowed wait for them, within their step timeout.

**Test.** `LargeStackTest`.
