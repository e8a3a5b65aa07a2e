# Skipped effects used up a handler's rate limit

Found by a model tester.

## How it showed

After a deploy, a handler with a limit of 2 per second and 100 waiting effects ran none in 20 s. After `cancel-task` of 80, a new effect waited 35 s. During a ramp, a handler without a limit ignored the lowest one.

## Cause

An attempt took its permit, and then found that it must not run. Only a handler with a limit of its own asked for the policy.

## Fix

An attempt that has waited checks its task before it asks for a permit. One that is skipped afterwards passes its permit to the next waiter. Every local handler follows the lowest limit.

A returned permit must wake the waiter. Left for the waiter after it, returned permits would pile up, and then start a burst.

## Cost

One more read of the stream for a rate-limited attempt that has waited for `maxConcurrency`.

## Test

`RatePermitsTest`
