# Damaged voters and graceful restarts

## Problem

[The restart rule](restart-rule.md) stopped partitions whose data was intact. In 7 of 17 fault runs of 0.3.0 with disk, power and move faults,
a group was still down after 120 s:

| Runs | What happened |
|---|---|
| 6 | A store had an unread corrupt block. Another node's disk was replaced, the export read the block, and the exporter became recovering. One healthy voter remained. In two runs the space estimator had met the block earlier, and only warned |
| 1 | After a move, a power failure cost one node its log and its store. An empty replica never answered a candidate, and the two restarted ones needed all voters |

A third case needed no damage: with one node down, a graceful restart of another stopped their partitions until the first returned.

## A corrupt store

The store holds no vote and no acknowledgement, so its replica now keeps its nonce and its health. It steps down, tells the most advanced follower to campaign,
and imports a state. The estimator, merges and flushes report corruption at once; before, only the next write did, which an idle group never sends.

A replica that restarted *and* needs a state had the same problem for the length of the transfer, because it became healthy only by applying its `Recovered` entry.
What consensus needs is that the entry is committed and in its log. The new health `VERIFIED` counts from then on. Readiness, promotion and a split's child still wait for `HEALTHY`.

## A lost replica

An empty replica must not vote, because it may have *deleted* its state: then it is not damaged, another replica may be, and the two could revive an obsolete configuration.
But a replica that is empty through damage is itself the damaged minority, so the others are intact, and their majority is standard Raft's.

| Option | Result |
|---|---|
| Bootstrap it with a stored configuration, as in a group that has never moved | It would have to acknowledge entries before it has a state, and gets a state only after a commit |
| Record each deletion, and treat any other emptiness as damage | Also covers a disk from before the node joined. But 0.3.0 recorded no deletions, and a restored node that is later assigned a group again has forgotten that it once left it |
| Record each group that the node holds, and drop it with the first map that omits it, or before a deletion | Chosen. The replica answers `LOST`, and "all voters" leaves it out for that round |

Unlike `remove --lost`, this needs the replica's own answer, so it never applies to a node that is merely unreachable.
A disk from before its node joined the group still needs that command, which the status prints.

## A graceful restart

| Option | Result |
|---|---|
| A record in tmpfs of the log's synced position, valid within one boot | Also covers a crash. Rejected without building it, because the record can be as old as the disk: stop the node, snapshot the virtual machine with its memory, run it, and revert; or run the disk on another host and restore it on the first. Each would be a new condition of P1. It also ends with a reboot or a new container, which is what maintenance does |
| A token that either peer confirms | Loses a write. B confirms it at A, commits with A, is restored, and confirms it at C |
| A token that one witness confirms once | Chosen, for three voters. It needs no new condition, and nothing on the write path |

`TokenWitness` has the argument. Five voters get no token: a majority can form without the holder and the witness, and one node down plus one restart leaves them a majority anyway.
A crash with one node down still waits for both. The survivors cannot tell it from a disk that has forgotten a commit with the missing node.

Three first attempts failed:

- Any follower as the witness. The leader can then recover another incarnation unseen. It can also remove the witness, and commit that with the recovering holder as "all voters" of the remaining two. So the holder or the witness must lead, and a change of term or voters voids the token.
- Asking once, right after the leadership handoff. The first test with real sockets stored tokens for one of three groups, because the others were still electing. The holder now waits for that election, for a second at most.
- Letting a leader with a token still transfer. In a loaded test, a transfer began 7 ms before the stop, because its target had only just become eligible. The target's new term voided the token, it lacked the stopped node's vote, and the group waited for the third node. A leader that has asked for a token now starts no transfer (`leaderWithATokenStartsNoTransfer`).

## Checks

`RestartModel` searches every schedule of three voters with atomic elections and appends. It found no loss in 2 terms, 2 entries and 2 restarts, which `scripts/test` runs, nor in 3 of any one of them (up to 4.7 million states).
It has no delayed messages and no membership changes. The simulator has both, with three new faults and `RESTART_SAFETY`. Its seeds 1 to 10,000 pass.

| Safeguard removed | Model | Random seeds | Scripted test |
|---|---|---|---|
| One witness | Loss | | `diskFromAGracefulStopDoesNotElectALaggingPeer` |
| The holder or the witness leads | Loss | | |
| One incarnation is confirmed | Loss | Seed 16 | `witnessConfirmsOnlyOneIncarnation` |
| A repeated request gets a new value | | Seed 16 | The same |
| A confirmation names its incarnation | | Seed 321 | The same |
| The log has the stored position | Loss | Seed 54 | `tokenDoesNotCoverALogThatLacksAnAcknowledgedEntry` |
| Only a trusted replica gets a token | Loss | Seed 321 | `recoveringReplicaGetsNoToken` |
| The witness's term is unchanged | Needs 3 entries | Not in 1,200 | `laterTermVoidsTheToken` |
| The holder's term is unchanged | | Not in 1,200 | `holderThatHasVotedInALaterTermStoresNoToken` |
| The voters are unchanged | | | `changeOfVotersVoidsTheToken` |
| Three voters | | Not in 1,200 | `groupOfFiveGrantsNoToken` |
| Only a held group is reported lost | | Seed 5 | `deletedReplicaDoesNotVoteInAnObsoleteConfiguration` |
| A loss needs all other voters | Loss | | `lostReplicaDoesNotElectALaggingPeer` |
| `VERIFIED` only after the commit | | Not in 1,200 | `forgottenVoteDoesNotLetTheOldLeaderCommit` |

Each named test failed with its mutant, except in the rows with a loss and no seed, whose safeguards are no single expression. `mutants.txt` has the mutants that seeds find.

`runningVoterWithoutDataNamesTheCommandThatUnblocksItsGroups` deleted a node's log and stores, which now heals. It also clears the node's record of its groups, and keeps its assertions.

## Stop permits

A token makes a restart's outage as short as the restart. A permit avoids it. We planned one entry in each of the node's groups, but a refusal by one would have had to release the others.
One change of the cluster map is atomic over all groups, and needs only the metadata group, which a node that is down does not stop.

The repair delay was 600 s so that a reboot would move nothing. A permit now marks that case, so the default is 60 s.

## A new IP address

Pinlog's own processes limit the JVM's DNS cache to a second. The Java client runs in an application's JVM, whose cache it must not configure and cannot bypass.
A resolver of its own would miss the platform's name services. Forwarding through other nodes fails once a rolling restart has changed every address within 30 s.
So each node publishes the address that its name resolves to, and the client prefers it to a lookup that returns an address which that node has published before.
