# A JDBC projection hung in a write, or deadlocked with a healthy database

Found by a model tester of assumptions about other systems.

**How it showed.** A connection that stalled during a write of 6 MB was never replaced. Eight statements of 3 MB with `RETURNING *` left the session in `ClientWrite`, with the projection's lock.

**Cause.** The driver's `socketTimeout` limits only reads. The driver also writes a whole pipeline before it reads, and the server stops reading while its results are unread.

**Fix.** The session's socket applies the timeout to each 64 KiB that it writes. A pipeline has at most 64 KiB after its first statement.

**Rejected.** A timer around each call would end a slow transfer that makes progress, and the driver's `abort` closes the TLS socket, which may wait for the blocked write.

**Cost.** A timer for each write, and a round trip for each large statement. A URL with its own `socketFactory` has no write timeout.

**Test.** `JdbcDatabaseTest`
