# A failover undid a successful `import rollback`

Found by a model tester of clients and connectors.

## How it showed

The rollback succeeded while the synchronous standby was down. After its promotion, 17 of 40 entities were writable in neither system, and repeating the command changed nothing.

## Cause

[Every session commits locally](import-standby-outage.md), and only a resynchronization repeated a reopening. Also, the feed took a cancelled wait for a standby as a confirmation.

## Fix

A rollback repeats every reopening, and so does an importer that stops at a gap. A rollback and an abandonment then wait for the standbys, without a lock. A cancelled wait is repeated.

## Cost

Both commands fail after 10 s without a standby, although the primary accepts writes. A plain `import abort` does not wait, so that it works during an outage.

## Test

`PostgresDurabilityTest.rollbackSucceedsOnlyOnceTheStandbysHaveIt` and `cancelledWaitForAStandbyIsRepeated`, which both failed before the fix, and `importerReopensTheFencesThatARestoreHasClosed`.
