# A rollback in an outage hides incomplete tables

Found by a model tester of projection checkpoints. Open.

**How it showed.** A deploy declared `forgetsDeletedStreams`. The database then went down, an unapplied workflow was deleted, and the deploy was rolled back. The total was 101 instead of 111, and `error` was empty.

**Cause.** `JdbcProjectionRunner.mayHaveBeenRemoved` needs a whole generation without a page.

**Attempt, by reading.** The first page after the declaration ends could mark the rows if it has a deletion. Under a retention policy that page can have one without any outage, so an ordinary rollback would mark exact rows for good. An exact rule compares the checkpoint with the log index of the stream's last record. A `Tombstone` lacks that, and adding it changes what replicas, backups and restores store.

**Case.** `checkpoints/rollback-in-outage-hides-incomplete-tables.py`
