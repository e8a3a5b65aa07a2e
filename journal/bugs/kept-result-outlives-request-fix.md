# A kept effect result outlived the fix of its request's `toString`

Found by a model tester of effect attempts.

**How it showed.** A handler returned `String.valueOf(request)`, and that result parked the stream. After the fix, the kept result parked it again.

**Cause.** The result's fingerprint followed only the handler's own calls into the request.

**Fix.** It also covers each explicit `toString` of the decoded classes, except those of enums and variants that the handler does not otherwise use.

**Still open.** A fix in a constructor, or in another method that only the JDK calls. Treating the decoded classes as instantiated was tried, and fails both `keptResultFingerprintIgnores*` tests. The logic shares those constructors and methods, so a fix that is meant for it would run a finished effect again, as in `kept-effect-result-is-discarded.md`. The case is `attempts/kept-result-outlives-request-fix.py`.

**Cost.** A changed `toString` that the handler never uses also runs the effect of a parked stream again, with the same idempotency key.

**Test.** `FingerprintsTest.keptResultFingerprintCoversCalledRequestMethods` and `keptResultFingerprintIgnoresConstructorsAndTheTextOfUnusedVariants`.
