# A final cut waited for requests that it did not need

Found by a model's reading of the shipper.

**How it showed.** A promotion waits 10 s for the final cut, and otherwise loses the writes since the previous one. Two waits used that time up. A node whose packets to the bucket were dropped waited 3 s in each upload request before it asked for a relay, or 20 s on an open connection. Deletions that got 503 held the shipper's only thread for 5 s. With such a node and 20 writes a second, a promotion lost 104 acknowledged writes, and none after the fix.

**Cause.** Each request probed the location again, and the deletions ran between two cuts.

**Fix.** A node remembers a probe that has failed slowly, for that command. Its requests then ask for a relay at once, while one probe at a time runs in the background. Once a probe has succeeded, no request waits more than 2 s for another.
Deletions run in the background. File names are hashes, so a later cut can upload a file that is being deleted. Only such a cut waits for the deletion, and then lists the location.

**Rejected.** A timeout for the first probe. It also loads the S3 client, which can take seconds on a busy core, and would start relays without a fault.

**Cost and limits.** A write that is in progress when the packets begin to be dropped costs 4 s once: it is relayed when a probe fails, which starts after 2 s. It may still be stored later, as an unused file. A restore's downloads still probe for each piece.

**Test.** `LocationProbesTest`, `CutCollectorTest.stalledDeletionDelaysOnlyACutThatRepeatsItsFile`.
