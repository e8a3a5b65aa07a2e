# A stalled `import start` blocked the legacy tables

Found by a model tester of imports.

## How it showed

After `SIGSTOP` or a lost connection during the installation, a legacy `SELECT` still waited for its lock 60 s later.

## Cause

The driver sent each statement of a script as its own messages, so the server held `ACCESS EXCLUSIVE` while it waited for the next one. No timeout covers that wait.

## Fix

The importer's connections use `preferQueryMode=extendedForPrepared`. Every script, including the one that drops the schema, is one simple query, which the server executes only once it has arrived. Notices are off, so that the output stays small.

## Cost

A `preferQueryMode` in the URL overrides the setting. The server still sends about 40 bytes of command tags for each partition; by reading, thousands of partitions could fill the socket buffer of a lost connection.

## Test

`PostgresSetupTest#installationIsOneMessageFromItsLockToItsCommit`, which saw 23 messages before the fix.
