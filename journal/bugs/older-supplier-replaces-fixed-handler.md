# An older supplier replaced a stream's fixed handler

Found by a model tester of effect attempts, handlers and reversals.

## How it showed

Version 2 had a handler's fix and a ramp. After version 3, whose handler read only a new request, its streams ran the faulty handler of version 1. A takeover of an old version no longer replaced its handler either.

## Cause

The fix of [an earlier bug](deploy-reverts-handler-fix.md) made formerly current releases suppliers, which preceded a stream's own release even if that was newer.

## Fix

The suppliers are ordered by the time of their deploy. A release that ramped a version, or took it over without becoming current, is a supplier for that version alone. It also keeps a version whose ramp another one replaces.

## Cost

The version is stored in `Supplier.schema_version`, so no format changes. During an upgrade, a worker of 0.2.0 may use such a supplier for another version whose request it reads.

## What failed

Comparing logic versions in the worker would give a rolled-back version its faulty handler again. One order for all versions would give old streams a handler that was only ramped.

## Test

`HandlerPlanningTest`, whose random rollouts check that no deploy returns a version to an older handler
