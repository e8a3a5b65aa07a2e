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

## A hotfix before the finalization

B has taken over from A, and C is urgent. C's rollout used to verify B on every closed history first: hours of replay by a release that was about to be replaced. A closed history that B failed on also refused C, its fix.

| Option | Verdict |
|---|---|
| Verify B in the background at once | A hotfix most likely comes during that replay |
| Two shadows | A third execution of each step |
| C keeps A as its shadow | A mismatch would drop B's fix too, and B's new events would stay blocked. A rollback of C is no longer one handoff |
| **B is the shadow, and A stays for the histories that B has not replayed** | Chosen. Generations, reversals and rollbacks are unchanged, and C's finalization replays the closed histories once for both |

A joins the withdrawn releases, which queries, indexes and archives already fall back to. Three things needed more, and `RollbackTest` has each: a history that only A replays is no divergence, `--skip-unreplayable`
does not skip it, and query results are compared with A's, because B and C may be equally wrong. `RolloutSimulationTest` found at seed 2 that keeping A's snapshots made a rollback take them for recent ones.

The first version verified nothing before C's handoff. A model tester then showed that B, wrong on a closed or parked stream, overruled its own fix: the query got B's result, and reverted C.
So the oldest shadow alone decides for a closed stream. An open one executes steps, where only B can be the shadow, so C's rollout still verifies B on the open streams. That replays their tails, and the parked ones whole.

Takeovers less than 24 hours apart postpone the automatic finalization, so each adds one release to keep.

## A rollback to a release that was never finalized

C's finalization verified only C, so a rollback to B then changed the result of a closed workflow from 13 to 0. `RolloutSimulationTest` had only checked each transition.
It now checks a state invariant, with retirements too: a version's oldest shadow, or its release if it has none, has been verified on all histories. That failed at seed 4.
The same hole was open in 0.3.0, through `rollback --to` a reverted takeover, and for a version that the target lacks, which keeps its release but loses its shadow.

| Option | Verdict |
|---|---|
| The finalization verifies B too | One more replay for each hotfix. B is often wrong, which must not block C, and a reverted release stays unverified |
| The rollback verifies B first | The faulty release would write for hours |
| C decides for the closed streams after the rollback | Always available, but the streams that C closed wrongly stay wrong |
| **B gets back the shadows that it had; C substitutes for a retired one** | Chosen. It only changes the plan, so the fence is as fast as before |

The generation that replaces a release records its shadows. For a generation of 0.3.0 they are derived from the requests.
Such a shadow may have written records that B cannot replay. These have diverged, so they block no finalization, and the shadow stays withdrawn afterwards.

A search for other readers of an unverified state found four, and all now use `Deployments.listBaselines`:

- The `previousState` of a cancellation and of a reset, which no replay recomputes, and the one that a projector gets by replay.
- A diverged stream that a later release reproduces. No shadow replays it, so nothing compared its result with the withdrawn release's.
- The closed streams and migrations of a version that `rollback --park` has suspended, for which the shadows were not looked up.

The first version let a withdrawn release decide whenever the former shadows failed. But a restored release can write histories that its former shadow cannot read, and the faulty release then overruled it.
So only a current shadow's failure shows a divergence. A rollback past two takeovers also tried the unverified release first for a diverged stream; the oldest shadow is now the last withdrawn release.

Both came from reading, so `ClosedResultModelTest` now follows results through the real planners: only a rollback changes one, and it restores that of its target. It found one more case at seed 53,489, a rollback that kept
the guard of a later takeover by the same release. Then 100,000 seeds of 14 steps passed. It has one logic version and no accepted fields.

At first the model exempted a closed, diverged stream that B reproduces, once C has ended B's shadow. A model tester then showed it on processes: the finalization passed, and 13 became 555.
The former shadow fails on that history, but also on one that B has written since, where the withdrawn release must not decide.

| What tells them apart | Verdict |
|---|---|
| The last record's writer | The old one may be a predecessor of the withdrawn release, and the new one a reverted takeover. The assignment names neither. A cancellation names the serving release |
| **The time of the last step, against that of B's takeover** | Chosen. A rollback lies between an old step and that time, and a whole takeover between that time and a new step. The history is read only if a former shadow fails on it |

A rollback past both takeovers withdraws B, which then answered for the old stream. So each withdrawn release that was never finalized keeps that time too, and is tried last for an older history.

## Not done

- A stream with several segments is read from position 0, although its last segment is not executed again.
