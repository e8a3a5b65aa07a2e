# One invalid certificate failed every request of the Python and TypeScript clients

Found by a model tester.

## How it showed

With two addresses, 4 to 10 of 20 clients failed all of their requests.

## Cause

The error was not retryable, and was raised before the client chose the next address.

## Fix

It is retryable until every address has had it.

## Test

`test_invalid_certificate_fails_a_request_only_at_every_address`, and the same scenario in `faults.test.ts`
