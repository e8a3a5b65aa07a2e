# One full disk blocked drains, joins and deploys

Found by a model tester of the replicated store, and one of power failures.

**Symptom.** The commands timed out while a node without space kept leading.

**Cause.** The log writes into preallocated segments, so only the node file and the JARs met the full disk. A failed fsync of a JAR was retried.

**Fix.** A node transfers its leaderships when a JAR does not fit, or its node file has waited for 6 s. An upload moves on to a node with space. A failed fsync in `releases` stops the node.

That left deploys blocked: any node answers a blob request, so a peer never learned that the full node had stopped leading, and that node failed on its own copy before it asked the others. Now it passes on the source's address, and does not count itself.

**Cost.** A map change can wait 6 s.

**Test.** `FullDiskTest.nodeThatCannotStoreAJarOrAMapStopsLeading`.
