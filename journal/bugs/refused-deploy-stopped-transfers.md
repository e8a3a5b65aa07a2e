# A deploy that full disks refused stopped every transfer of leadership

Found by a model tester of membership.

**Symptom.** After `deploy --dry-run` failed with `DISK_FULL`, a hung worker delayed a query by 33 s, and a drain did not finish.

**Cause.** The client offered the JAR to every node, and each made itself ineligible to lead.

**Fix.** Only a failed fetch marks a node, since an uploaded JAR may never be deployed. A marked node stays eligible while none of its peers can lead.

**Cost and limits.** The comparison covers all of a node's groups, so one group of marked nodes gets no transfer while another group has an eligible peer.

**Test.** `ReleaseFilesTest`, `ClusterMembershipTest.nodeWithoutSpaceForAJarYieldsOnlyToAPeerThatCanLead`.
