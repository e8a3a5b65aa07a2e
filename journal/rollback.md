# Rollbacks that stay, and checks of the state

## Problem

In 0.1.0, rolling back a finalized takeover was a takeover by the earlier release, with the faulty one as its shadow. The first step on which they differed,
which is the reason for the rollback, counted as a mismatch and restored the faulty release: a refund paid 1,000 instead of 950. An open stream that the faulty
release had already damaged refused the rollback, and a closed one blocked finalization for good. Separately, no check looked at states: a takeover negated a
balance with "every digest matches", and a migration lost two fields of 5,219 states after a dry run that printed only a count.

## Where divergence is recorded

| Option | Result |
|---|---|
| A table of positions and releases for each stream | Not built. It needs a command, a feature level, splits and backups, and a scan of every closed history before the rollback is complete. Until that scan reaches a stream, the fallback below is needed anyway. |
| The writer that each record already stores | Not built. After several finalized takeovers, the writer of the first differing record need not replay the later ones, and task outcomes carry the serving release although they run no logic. |
| **A list of withdrawn releases for each version** | Chosen. A segment has diverged if the last finalized release fails on it and a withdrawn one does not. No state machine changes, so it also holds before an upgrade is finalized. |

Both halves of that test matter. With only the second, a withdrawn release would excuse every mismatch of a later takeover, because it replays the healthy histories too.
The costs: each query of a diverged stream first repeats the failing replay from its last snapshot, and retiring a withdrawn release replays the version's histories instead of reading a counter.

Two more ways to a withdrawn release turned up while reading the planner. Undoing a later deploy also undid an automatic reversal that had followed it. And a version that the target
generation lacked stayed on the release that had taken it over.

## Query results

Comparing only in the preparation misses a difference that no history has produced yet. Comparing at every step would encode two views per commit. Each query under a shadow is compared instead,
and finalization compares every stream. A history that fits in one page is read once for both releases.

A plain JSON difference cannot tell a new field, which is harmless, from a new map key or a filled optional, which change the answer. The comparison follows the old release's codecs for that reason.

## Dropped fields

Refusing every removed or changed field would refuse most correct migrations, including the freight example's, which wraps its state. Searching the new state for the old value would miss
conversions, and match by chance on 0 and 1. A migration is pure, so it runs again with the field altered; an unchanged result shows that the value is lost. Only fields that end up absent,
empty or initial are probed, so a migration that overwrites a wrong value needs no option. A field that admits none of the alterations, such as a date that its constructor requires, is listed but not refused.
