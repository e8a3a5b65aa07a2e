# A ramp finally refused the starts of children

Found by a model tester.

## How it showed

Version 2 added a start event and started children with it. At a ramp of 50%, 12 of 20 ended as `START_FAILED`.

## Cause

`NOT_FOUND` was final, whichever version had decided it.

## Fix

The delivery stays pending if a later version, or the one that the ramp replaces, starts on an event of that name. That covers a rollback too. Earlier versions are not asked: there can be a thousand, and a deploy that removes a start event means it.

## Test

`ChildTest.startThatOnlyALaterVersionAcceptsWaitsForThatVersion`
