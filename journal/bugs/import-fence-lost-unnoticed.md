# Four ways in which both systems took an entity's writes

Found by model testers of imports and of standby regions.

| Trigger | Cause | Fix |
|---|---|---|
| A dump from before the import replaced a table, and so dropped its trigger | The nodes and `resync` read only the rows of `fence` | They check each table's trigger by name. `resync` installs the triggers, and the schema if it is absent |
| A paused `abort --abandon` resumed after the next generation's cutover, and dropped its schema | The owner check had no generation | The source records the generation, and each script that installs or removes something checks it under the owner's lock |
| After a failover and `resync`, a cutover passed a second standby that was down | `resync` dropped the whole list, because one entry is the new primary | It removes only the entry that the server's own settings identify, and adds the connected standbys |
| A promoted cluster ignored a restored source | The promotion ended the checks, and the schema named the old cluster | A completed import's fence is closed in the name of the origin. A promotion keeps the checks, and a restore sets a warning |

**Choices.** The generation is recorded after its registration, not by the installation. Otherwise two resynchronizations of one generation would have the same number, and an import whose resynchronization has failed could not be abandoned.
Closing and reopening a fence do not check it: their attempt numbers continue across generations, and a node must be able to reopen a fence before its partition knows the new generation.
The ownership of a completed import's schema is not transferred, because every descendant wants the same closed fence, and a test restore must not take it from the original.

**Cost.** One catalog query per mapped table every 2 s. A schema that is dropped before `import detach` now counts as lost fences.

**Tests.** In `SourceFailoverTest`: `lostTriggerIsReportedAndInstalledAgain`, `pausedCommandLeavesTheNextGenerationUnchanged`, `resynchronizationAfterAFailoverForgetsOnlyThePromotedStandby` and `descendantClusterClosesTheFencesOfACompletedImport`.
