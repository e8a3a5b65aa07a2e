# A stalled upload stopped all expiry in a partition

Found by a model tester of S3 archives.

**How it showed.** One connection stopped reading during the upload of a 16 MiB release. Nothing expired for 150 s, and no problem was shown.

**Cause.** `HttpURLConnection` has no write timeout.

**Fix.** An upload runs on a virtual thread, whose interrupt closes the socket. It is retried after 40 s, plus 4 s for each MiB. That alone did not pass the reproduction, because the policy then paused for as long as the batch had taken. The pause is now at most 10 s.

**Cost.** A release cannot be archived over a link that is much slower than 256 KiB/s. The partition's other policies still wait for that timeout.

**Test.** `ArchiveTest.closesAndRetriesAnUploadThatIsNotRead`
