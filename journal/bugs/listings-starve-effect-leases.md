# Listings kept a leader from leasing effects

Found by a model tester.

## How it showed

Eight readers of four projections stopped every remote effect of a node: 0 of 20 in 30 s. It was a regression from 0.4.0.

## Cause

A lease needed room in `reservations` at once, while queued listings took each release.

## Fix

Leases have their own budget.

## Cost

A node's budgets can use another sixteenth of its heap.

## Test

`RequestAdmissionTest#listingsDoNotKeepEffectsFromTheirPollers`.
