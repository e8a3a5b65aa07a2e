# `release patch` misses the live JDBC projector during a database outage

Found by a model tester of suppliers and markers.

**How it showed.** The next projection version waited, and the node restarted while the database was down. A patch succeeded, but the live tables kept the old library: 300 instead of 400.

**Cause.** Without a checkpoint, the status has no `live_release`, which `ReleasePatchCommand` reads as no pending build.

**Fix.** Open, and not attempted. A refusal would block patches during an outage, including one that repairs the connection. The deployment would have to record the releases of earlier builds.

**Test.** `suppliers/patch-misses-jdbc-projector-during-outage.py`, expected to fail
