# A marker in flight made the buckets live after a rollback

Found by a model tester of imports.

**Symptom.** A change log's importer was cut off for 2 s while it sent the marker. `import rollback` succeeded with no live bucket,
and the legacy writers resumed. Then all 256 buckets went live, and both systems accepted writes. Tests showed the same for
`import abort` and `import resync`.

**Cause.** The [earlier](import-stale-marker.md) [fixes](import-void-markers.md) recorded void markers in the metadata group, which
only the importer reads. A manual marker has no armed attempt to abort, so a bucket applied it whenever it arrived.

**Fix.** The buckets refuse it by its importer epoch. `abort` and `rollback` raise the epoch in the write that voids the markers, and
acquire every bucket under it before they look for live ones. `resync` does so by a takeover. A session with a higher epoch has read
that write. The running importer tells such a renewal from a takeover by `epoch_renewal_count`, and starts a new session. Each retry
also renews the epoch, and a session verifies nothing while its marker is in flight, so no refusal or later line can void one either.
No state machine changes, so this holds at every feature level.

**PostgreSQL** is not affected, by reading: its marker needs an armed attempt, which the partition's log orders against the abort, and
the importer reads the request again between arming and fencing.

**Cost.** Each `abort` and `rollback` sends one command per bucket, and restarts the importer's session from its checkpoint. An
importer of an earlier release exits with `STALE_EPOCH` instead. An abort after the last bucket went live needs another `import cutover`, without a marker.

**Rejected.** Arming the buckets, or a minimum marker offset in each, would need feature level 3. An abort from another host does not
know that offset either.

**Test.** `DelayedMarkerTest`.
