# A fix in a method of a handler's request was ignored

Found by a model tester of resets, migrations, ramps and the scan.

## How it showed

A handler called `pay.computeCents()`, a method of its request. `deploy fixed --ramp 50` succeeded, and the faulty code paid 5,000 cents instead of 500. A result that had parked its stream was also kept after the fix. A test showed the same gap for a projector's events and rows.

## Cause

The analysis follows a virtual call only into classes that reachable code instantiates. A codec instantiates these.

## Fix

A manifest's fingerprints treat the decoded classes as instantiated, with their constructors. The fingerprint of a kept result only follows calls into them: a needless change would run a finished effect again, as when a request's interface gains a variant.

## Cost

The manifests that 0.2.0 stored [must be recomputed](upgrade-keeps-stale-fingerprints.md).

## Refused signals

A logic's fingerprint had the same gap for a class that only `SignalRefusal.findSignal` instantiates. Extending it would have refused unchanged logic of 0.2.0, so `refusal_fingerprint` covers such classes, and is set only if they add code. A coordinator of 0.2.0 may refuse to patch such a release. A JAR that 0.2.0 deployed is analyzed again: on an upgraded node, such a change was refused without `--takeover`. Only against the manifest of a JAR that this build cannot analyze does it go unnoticed; `--takeover` then moves the version.

## Test

`FingerprintsTest.handlersAndProjectorsCoverOnlyTheReachableCodeOfDecodedClasses` and `keptResultFingerprint*`; `RefusalFingerprintTest`
