# Promotion through a joint configuration

## Problem

Single-server membership changes gave a choice between two faults ([fault runs](fault-runs.md)).

- **Promote, then remove** passes through four voters. If the replaced voter is wiped and its replacement
  restarts, two healthy voters of four are no quorum. One zone's failure would do the same to a move inside it.
- **Remove, then promote** passes through two voters. A majority of the next three contains only one of those two,
  so one old disk makes the pair "all voters" again. Two of 100,000 seeds lost committed entries.

The second shows what the restart rule needs. With f tolerated old disks, f + 1 voters of a configuration must
hold its successor before the successor decides anything. Single-server changes give that except when an even
set grows.

## Options

| Option | Verdict |
|---|---|
| Limit the commit index until the old quorum holds the promotion | 21 of 2,767 seeds failed liveness. The commit index is not durable, so a new leader cannot know that the old quorum is no longer needed. That cause is inferred, not traced |
| Count learners among "all voters" of an even configuration | Not built: an empty learner never votes, so it would block recovery |
| Refuse to grow an even set | Not built: a three-node cluster could never regrow after `remove --lost` |
| A joint configuration, and a second entry that leaves it | Chosen: the second entry is the durable record that the first option lacked, and a replacement never has four voters in one quorum |

Only promotions are joint, and each replaces at most one voter. A majority of a smaller set already contains
f + 1 old voters, so a plain removal stays one entry.

A replaced voter can be elected while the configuration is joint. It then transfers leadership instead of
appending its own removal, because a non-voter with the longest log would block a quorum of all voters.

## Found on the way

A removed node counted as lost forever. That lowered the quorum of every obsolete configuration that named it:
one lagging former member and one old disk would have been enough. This was found by reasoning, not by a seed.
A node now counts as lost only while the map lists it for a hosted group.

## Evidence

The simulated operator uses all three orders of a move, so groups shrink and regrow. `PromotionTest` scripts both
original faults and the zone failure. The injector no longer restores a node that has no backup, which had
crashed seed 63053.
