# An upload was stored after its stream's deletion

Found by a model tester of S3 archives.

**How it showed.** A server stored an expiry's upload after the node had timed out, and after `workflow delete` had succeeded. The copy stayed for good.

**Cause.** A deletion [waits only for its own worker's running uploads](upload-outlived-deletion.md), and searched the archive once.

**Fix.** Partial. The deleting worker repeats the search six times, from 3 s to 68 minutes after the deletion, and then until one succeeds. That also covers a deposed leader's upload. It searches only under its own cluster's ID, because a later upload of a restored cluster's original can be the only copy. The script that found the bug then passed.

**Cost.** Six more reads of the marker and six more listings, for each deletion on request and each archive of its type.

**Rejected, or still open.** The copy exists until the next search. It stays if the worker restarts first, if it is stored after the last search, or if 100,000 searches were already scheduled. A client cannot tell a lost request from a delayed one, so only a fence in the store would be exact. Two were tried with `curl` on MinIO 2025-01-20, which the tests use:

| Fence | Result |
|---|---|
| Write a placeholder, and replace it with `If-Match`, so that deleting the placeholder fails the upload | After the deletion, the conditional `PUT` got status 200, with and without versioning |
| Upload in parts, so that a deletion can list and abort the unfinished uploads | A listing by the stream's prefix was empty. Only the full name, with the part's hash, found the upload |

Neither would cover a directory.

[Keys for each upload](../archive-keys.md) have replaced the searches.
