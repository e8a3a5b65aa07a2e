# `rollback --park` suspended the projector of a version that kept running

Found by a model tester.

## How it showed

The projector simulator found a row without an event: version 3 was rolled back, ramped again by a JAR with another version of the projection, and `rollback --to CURRENT --park` followed. The plain `rollback --park` of a later deploy does the same to a withdrawn version that the start version has passed.

## Cause

`--park` suspended every withdrawn entry of its target, but parks only the versions above those that start streams. The next deploy found a suspended projector without a suspended version, and unbound it.

## Fix

An entry that runs in the target keeps running if its release serves a version that is not parked, or if such a version stores the projector's event.

## Cost

Rows that have lost such events stay wrong until the projector is bound again and the projection is rebuilt.

## Test

The scenario `park-keeps-code-of-running-version.txt`.
