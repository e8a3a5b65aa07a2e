# A deploy brought back a faulty effect handler

Found by a model tester of deploys, deliveries and resets.

## How it showed

Release 1 paid twice the amount, and release 2 fixed that. The handler of release 3 read only a new request schema, and old claims were paid twice the amount again.

## Cause

The planner kept a supplier only for a name that the current release lacked. The next candidate was the stream's own release.

## Fix

A release stays a supplier while a served version has a request that it can run and no later handler can, because of the request or of a result.

## Cost

That release cannot be retired before the version, or before a later handler reads the request.

## Test

`SchemaCompatibilityTest.fixedHandlerStaysTheSupplierOfARequestThatItsSuccessorCannotRead`
