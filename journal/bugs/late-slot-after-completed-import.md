# A paused `import start` left a replication slot

**How it showed.** A process that had installed the publication paused until another had completed the import, and then created the slot. The cleanup looked only for the publication, so the slot retained the source's WAL for good.

**Fix.** The cleanup also looks for the slot.

**Tests.** `SourceFailoverTest`.
