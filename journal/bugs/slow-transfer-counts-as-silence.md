# The Java client took a slow transfer for silence

Found by a model tester of the clients.

**Symptom.** A 4 MiB append over 8 Mbit/s failed after 30 s and 30 MiB of uploads.

**Cause.** Pings wait behind the upload, so the client sent copies to the other replicas, and closed each connection after 10 s.

**Fix.** While a message arrives, the node sends an empty batch every 100 ms. The client also counts each part of a response. An allowance by size was rejected: it would delay the failover from a paused node. The append now takes 4.3 s.

**Cost.** Uploads need an upgraded node.

**Test.** `NodeProcessTest.slowTransferOfOneMessageIsNotSilence`.
