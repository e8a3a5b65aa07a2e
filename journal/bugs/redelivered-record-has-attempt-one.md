# A redelivered record had `attempt` 1

Found by a model tester.

## How it showed

Up to 382 of 450 redelivered records had no higher attempt.

## Cause

The second batch was a prefix of the first, and its acknowledgement cleared the count.

## Fix

At feature level 5, a group stores the highest log index of its abandoned leases, and keeps their count until the checkpoint has passed it. It stores no cursor, whose key would name a stream that may be erased.

## Cost

New records in the same window of the log also have the higher attempt.

## Test

`ConsumerGroupTest`, whose model now counts each record's deliveries.
