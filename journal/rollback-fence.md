# Rollbacks and finalizations at the cost of what has changed

## Problem

At 171M led records per node, one replay pass takes 10 minutes to 3 hours. A takeover made two: its preparation, and its finalization from position 0. Hourly pruning then deleted the
previous release's snapshots, so a rollback made a third while the faulty release kept writing (85 s for 11.6 GB). A deploy during a finalization got `CONFLICT`.

## The rollback

A handoff before the replay moves that replay into each stream's next step. Both limits, 2 s until the fence and 2 s for a step, hold only if the restored release has a recent snapshot of every stream.

| Option | Estimate | |
|---|---|---|
| Hand off first, without snapshots | 46 ms for a history of 7,600 records, so 14 cores at 300 steps/s. A hot stream waits for minutes | Kept as `--immediate` |
| Only keep the snapshots from the finalization | The tail grows by 1,150 records per stream and day, and by 29M an hour for a stream at 8,000 steps/s | Too slow after a day |
| Keep the previous release as a standby | As much as a shadow, for good | Too expensive |
| Replay each stream on it once per 256 records | One more replay of each record, about 6 µs against a step's 57 or more | Chosen |

Only the last takeover's previous releases are kept ready. With 1,040 versions, keeping each version's would double the loaded releases. A rollback to another release prepares first, and says so.

The first version ran the previous release whatever it did. A takeover that fixed a backtracking regular expression then restarted its worker every 35 s, and a patched library kept getting input.
Now a patch keeps nothing ready, and a `LOGIC_FAILED` of the previous release commits a generation without it. A call that is stuck in JDK code still costs its worker one restart.

The scan after the handoff already replayed every open stream, to park the diverged ones. It now also stores the snapshots, and compares the query results.

## The finalization

A release's snapshot exists only if that release has reproduced the records of its segment up to there, so the finalization starts from it. Earlier segments, and streams without a snapshot, are
replayed whole. The finalization stores the snapshots that are due, also of closed streams: with 30 deploys a week, one that restarted from nothing after each deploy might never end.

It no longer notices a release that replayed a record once and fails on it now. The shadow and the background replay check for that, and `pinlog replay` still starts at position 0.

## Not done

- A takeover still includes the finalization of the one before, which now covers only the closed, parked and pre-migration histories. Deferring it needs two shadows per version, or a release that
  was never verified as the next shadow. `pinlog rollback`, and then the takeover, avoids the wait.
- A stream with several segments is read from position 0, although its last segment is not executed again.
