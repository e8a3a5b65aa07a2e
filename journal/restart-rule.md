# The restart rule

## Problem

Raft assumes that a disk never forgets. We promise that acknowledged data survives a minority of
empty, old or corrupt disks. An experiment with SOFAJRaft showed the gap: with C stopped, A and B
acknowledged a write; then A stopped, B's disk was replaced, and B and C formed a majority.

| B's disk | Result |
|---|---|
| Empty | All three replicas lost the write. |
| An earlier copy | A applied one history, B and C another, without any error. |
| The same copy, with B's vote disabled manually | No progress until A returned, then no loss. |

## Options

- **Detect an empty disk only.** An old disk is the worse case, and nothing on it shows its age.
- **Peers remember each node's position.** The only peer that knows may be the one that is down.
- **The restore procedure assigns a new identity.** Safety would depend on the operator, and a
  reverted virtual machine follows no procedure.
- **Distrust every restart.** Chosen; [docs/replication.md](../docs/internals/replication.md) has the rule.

The price is availability: with one of three nodes down, restarting another stops the group, where
standard Raft continues.

## Simpler versions that lose data

A bounded exhaustive search of a model found these schedules. It found none for the final rule with
3 voters (3 terms, 2 entries, 2 restarts), 5 voters (2 terms, 1 restart) and one membership change.
It left out snapshots, pre-vote, splits and liveness. `RestartRuleTest` scripts each schedule, and
each test was seen to fail when the safeguard in the second column was removed.

| Schedule | Safeguard |
|---|---|
| C votes for B, is restored, and helps the old leader commit | A recovering replica is not part of a majority |
| B's acknowledgement is delayed past its restore | A new round on a new nonce |
| Restored B campaigns in the same term and reuses its votes | The round ID, and the nonce in the vote |
| B has deleted its replica, and votes for restored A in an obsolete configuration | An empty replica never votes |
| A candidate collects one forgotten vote after each of two restores | The `Recovered` entry makes the candidate's log lose the comparison |

## Details that the model left open

These were decided by reasoning and then run in the simulator.

- **The first nonce seen from a peer counts as new.** Every counted incarnation was then running
  when the round began. It can cost one more round trip, but the pre-vote usually learns the nonces.
- **A state transfer can skip the `Recovered` entry.** We considered a flag in the transfer. Instead
  the follower reports its applied index, and the leader appends the entry again, so there remains
  one way to become healthy. Without this, 23 of 97 seeds never recover.
- **An empty replica never replays the log from the start.** Halfway through, it would hold an
  obsolete configuration and could vote in it. It waits for a state that includes its own
  `Recovered` entry, which also proves that the sender was not deposed long ago.
- **A leader without a usable state transfers to a recovering voter.** After a power failure it may
  have the only electable log, yet be unable to send the state that a commit by all voters needs.

[Splits](splits.md) extend the rule to child groups.
