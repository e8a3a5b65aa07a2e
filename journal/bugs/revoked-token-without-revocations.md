# A node without revocations served revoked tokens

Found by a model tester of limits and access.

**Symptom.** A node with an empty data directory, or a damaged `access` file, answered a revoked token on `/metrics`. The empty one also returned its status.

**Cause.** A node outside any cluster skipped the lookup, and the routes that a node answers itself were never authorized.

**Fix.** Those routes wait for the lookup. A node outside any cluster serves only `cluster init` and its empty map, and its status and metrics to the token `admin`, the only one that can precede a cluster.

Two exceptions remain. A node that is cut off from the metadata group cannot tell that from an outage of the group, in which steps must continue; refusing tokens after a lease would stop every client in that outage, and waiting for all nodes would let one dead node block a revocation. And a `deploy` token may download any JAR whose hash it knows: its releases can read the node's disk, so a check would be no boundary.

**Cost.** Prometheus gets status 503 from a node that has not joined.

**Test.** `SecuredClusterTest.nodeWithoutRevocationsServesNoRevokedToken`.
