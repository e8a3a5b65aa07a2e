# A kept effect result outlives the fix of its request's `toString`

Found by a model tester of effect attempts. **Open.**

**How it showed.** A handler returned `String.valueOf(request)`, and that result parked the stream. After the fix, the kept result parked it again.

**Cause.** The result's fingerprint follows only the handler's own calls into the request.

**Attempts.** Treating the decoded classes as instantiated fails both `keptResultFingerprintIgnores*` tests. Covering only their `toString` was built and undone: a model tester showed that the fix of a constant, which only the logic reads, then ran a finished payment again. The logic shares these classes, and a repeated effect is worse than a parked stream.

**Test.** The case `attempts/kept-result-outlives-request-fix.py`.
