# After an upgrade, the JAR that was already ramping was refused

Found by a model tester of upgrades before their finalization.

**How it showed.** A JAR with versions 1 and 2 ramped under 0.2.0. It changed a class that only `SignalRefusal.findSignal` instantiates. After the upgrade, `--ramp 0` and `--ramp 100` of that JAR asked for a takeover of version 1.

**Cause.** The planner exempted a manifest without `refusal_fingerprint`, but [renewed manifests](upgrade-keeps-stale-fingerprints.md) have that field.

**Fix.** That fingerprint alone refuses no JAR that is current or serves a version. The version stays on its release, the plan says so, and `--takeover` moves it. A new JAR with that change still needs `--takeover`.

**Cost.** None.

**Test.** `RefusalFingerprintTest.renewedManifestsRefuseNoReleaseThatIsAlreadyDeployed`
