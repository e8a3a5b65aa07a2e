# A deletion that was finally refused deleted the workflow later

Found by a model tester of leads from reading the code.

## How it showed

The leader was paused with a forwarded deletion. Its successor answered the retry with `WORKFLOW_OPEN`. The workflow completed, the old leader continued, and deleted it.

## Cause

The client treated only signals, cancellations and resets as inconclusive while an attempt was unanswered. The deposed worker deleted through the routing client, without an epoch.

## Fix

Every change of a workflow, every deletion and `fail-delivery` now end with `UNAVAILABLE` in that case. A worker deletes a workflow only if it still owns it, in the same term, after the inspection.

## Cost

One more read for each deletion by request. A refusal during a failover must be repeated.

## What failed

Not fixed: a request that its caller gave up, and that a paused node or the network delivers after the caller's own retry was refused. It cannot be told from a new request. Storing refusals would end the guarantee that a rejected signal's ID can succeed later. A closed connection proves nothing, because the HTTP server supports half-closed ones.

## Test

`PinlogClientTest.refusedDeletionIsInconclusiveWhileAnEarlierAttemptCanExecute` and `DeletionFenceTest`
