# A restore revived revoked tokens

**Found by** a model tester of limits and access.

**How it showed.** After a restore onto nodes that kept their security directory, a revoked admin token read and deleted streams, and `token revoke` said that it did not exist.

**Cause.** A token is valid wherever its key is, but its record and revocation stayed in the old cluster.

**Fix.** The manifest carries the records and revocations, and a restore writes them before any stream. They are stored under a hash of the key, so they do not affect a cluster with another key. Binding tokens to the cluster ID was rejected: with the first admin token revoked, nobody could use the restored cluster.

**Cost and limits.** Nodes of earlier releases neither read nor write those entries, so the manifest also lists the revoked names. Without the entries, or below level 3, a restore creates and revokes a token of each name, except its own. A restore of an earlier backup adds the revocations [and the tokens](restore-revokes-every-admin.md) of the location's latest. Later revocations, and those behind a backup of 0.1.0 or 0.2.0, are not restored.

**Why no restore can know the later ones.** Take two clusters that are equal up to their last backup. One then revokes a token, and both are destroyed. Their locations and security directories are equal, so a restore accepts the token in both or in neither.
Neither is what a new security directory gives. The same directory is the operator's statement that the old tokens must work. Writing each revocation to the location before it is acknowledged was rejected on paper: the cluster does not know the location, may lack access to it, and could revoke nothing during its outage.

**Test.** `RestoredTokenTest`, `RestoredTokensTest`.
