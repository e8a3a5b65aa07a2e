# A ramp undid a fix of refusal code without `--takeover`

Found by a model tester of the fix for renewed manifests.

## How it showed

An older JAR that still served version 2 took the ramping version 3 back from its fix.

## Cause

A deployed JAR was exempt from the comparison of refusal fingerprints, also where its ramp takes a version over.

## Fix

The exemption holds only for a version that stays on its release.

## Cost

None.

## Test

`RefusalFingerprintTest.rampOfADeployedReleaseReplacesNoRefusalCodeWithoutATakeover`
