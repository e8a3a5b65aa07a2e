# A late upload has no key

## Problem

An upload that has timed out, or that a deposed leader has started, can be stored after its stream's deletion. Release 0.3.0 searched the archive
six more times, which a restart or a later upload defeated. [Two fences in S3 had failed](bugs/late-upload-survives-deletion.md).

## Options

| Option | Result |
|---|---|
| Finish a deletion only when no upload can land | No bound exists for a request that a server has not answered. Rejected |
| Commit a key for each stream before its upload, and destroy it on deletion | A new table and command, and the archive is unreadable without the cluster. The key of a late upload survives in backups. Rejected |
| Write the key to the archive first, then check for a deletion, then upload | Doubles the objects. An interrupted expiry leaves a readable copy in an archive that may be unreachable at the deletion. Rejected |
| A random key for each *attempt* of an upload, which replaces the hash in the tombstone | **Chosen** |

A key leaves the worker's memory only in the command that expires the stream, and only if the one upload that used it was acknowledged. So every object with a known key
was stored before the tombstone, and a deletion finds it. Every other object, whether late, interrupted or of a deposed leader, is unreadable. GCM's tag replaces the hash.
The replicated state, the backups and the number of objects for a history are unchanged, and the repeated searches are deleted.

The S3 client's own retries had to go: they would send one ciphertext twice, and the first copy could be stored after the deletion, under a known key.

A committed key is harmless once its parts are deleted. So each batch of up to 32 expiries writes its keys to the archive afterwards, and the archive stays readable without the cluster.

## Limits

- An unreadable object can remain. Repeating the deletion removes it.
- A worker that fails between the commit and that write leaves one batch's keys [to the next owner](bugs/interrupted-expiry-loses-archive-keys.md).
- A proxy that replays an acknowledged upload, and the plaintext uploads of earlier releases, are outside the guarantee.
- A restored cluster cannot know an archive that its original began to use after the backup. Those copies belong to the original.
