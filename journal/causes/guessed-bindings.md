# The planner inferred which release a user meant

**Cause.** Suppliers of handlers, converters and projectors were derived from the history of deploys. The inputs did not contain the intent, so each new rule reopened the mirror of the case that it fixed.

**Invariant.** One [table](../bindings.md) names the release of every piece of code. A hash may cause a refusal, but never selects code. A command that could lose a fix is refused until a flag decides.

**Tests.** `BindingModelTest` enumerates the real planner, `WithdrawnConverterModelTest` covers converters, and `BindingScenarioTest` has the earlier cases.

## Related bugs

- [A chain skipped a fixed step that needed a downcaster](../bugs/chain-skips-fix-before-downcaster.md)
- [A deploy that passed a ramp dropped the ramp's fix of an upcaster](../bugs/deploy-drops-ramped-converter-fix.md)
- [A deploy brought back a faulty effect handler](../bugs/deploy-reverts-handler-fix.md)
- [An effect ran on the handler of another stream type](../bugs/effect-runs-on-handler-of-other-type.md)
- [A hotfix missed a ramp whose library was only rebuilt](../bugs/hotfix-missed-ramp-with-rebuilt-library.md)
- [A hotfix misses an unchanged handler of a ramp](../bugs/hotfix-misses-unchanged-ramped-handler.md)
- [An older supplier replaced a stream's fixed handler](../bugs/older-supplier-replaces-fixed-handler.md)
- [A reversal left the faulty release current](../bugs/partial-reversal.md)
- [A passed ramp supplies a faulty converter](../bugs/passed-ramp-revives-faulty-converter.md)
- [A withdrawn version lost its fallback projector once a higher version started](../bugs/passed-version-loses-fallback-projector.md)
- [`release patch` misses the live JDBC projector during a database outage](../bugs/patch-misses-jdbc-projector-during-outage.md)
- [A patch missed the projector of the live rows](../bugs/patch-misses-live-projector.md)
- [A patch did not last for live tables whose release was retired](../bugs/patch-misses-retired-live-projector.md)
- [`release patch` refused a finding that the original release has too](../bugs/patch-refuses-moved-finding.md)
- [A paused ramp ignored a handler's hotfix](../bugs/paused-ramp-ignored-hotfix.md)
- [`--ramp 0` moved a version's workflows to an older handler](../bugs/paused-ramp-runs-older-handler.md)
- [A worker of 0.2.0 ran a paused ramp's handler for an older version](../bugs/previous-release-ran-limited-handler.md)
- [A withdrawn projector could not retire beside a running ramp](../bugs/ramp-blocks-projector-retirement.md)
- [A ramping JAR's fix of a shared handler did not run for a type that the ramp added](../bugs/ramp-ignores-fix-of-shared-handler.md)
- [A handler's fix that was deployed during a ramp never ran](../bugs/ramp-ignores-handler-fix.md)
- [A handler's fix never ran for a stream type that a ramp had added](../bugs/ramp-ignores-handler-fix-of-added-type.md)
- [A ramping JAR took over its version beside a node of 0.1.0](../bugs/ramp-takeover-skipped-node-check.md)
- [A ramp undid a fix of refusal code without `--takeover`](../bugs/ramp-undoes-refusal-fix.md)
- [The ramp of a rebuilt JAR undid a converter's hotfix](../bugs/rebuilt-ramp-lacks-baseline.md)
- [`release patch` failed after 0.2.0 had removed a projection](../bugs/removed-projection-fails-patch.md)
- [After an upgrade, the JAR that was already ramping was refused](../bugs/renewed-manifest-refused-ramping-release.md)
- [A repeated ramp dropped a converter's hotfix](../bugs/repeated-ramp-drops-converter-hotfix.md)
- [A repeated ramp lost its own converter's fix](../bugs/repeated-ramp-loses-own-converter-fix.md)
- [A replaced projector kept running](../bugs/replaced-projector-keeps-running.md)
- [A second ramp dropped the first ramp's fix of a converter](../bugs/replaced-ramp-loses-converter-fix.md)
- [The rows of a restored version ignored every later fix](../bugs/restored-version-ignores-projector-fix.md)
- [A retirement removed the only fallback projector](../bugs/retirement-drops-fallback-projector.md)
- [A retirement dropped a handler's hotfix](../bugs/retirement-drops-handler-hotfix.md)
- [`release retire` reported other code for an identical upcaster](../bugs/retirement-refuses-identical-converter.md)
- [A retirement is refused for an identical projector](../bugs/retirement-refuses-identical-projector.md)
- [A retirement revives a faulty library](../bugs/retirement-revives-faulty-library.md)
- [`release retire` replaced a fixed fallback projector with its faulty predecessor](../bugs/retirement-revives-faulty-projector.md)
- [A retirement revived the faulty projector of a whole projection](../bugs/retirement-revives-faulty-whole-projector.md)
- [A reversal dropped the handler of a patched ramp](../bugs/reversal-drops-handler-of-patched-ramp.md)
- [A reversal gave every new stream to a release that had a ramp](../bugs/reversal-ends-ramp.md)
- [A reverted takeover stayed current after a retirement and a rollback](../bugs/reversal-needs-retired-release.md)
- [A reversal replaced the handler of a later ramp](../bugs/reversal-replaces-handler-of-later-ramp.md)
- [A reversal put a withdrawn release back in service](../bugs/reversal-resumes-withdrawn-release.md)
- [A reversal started streams on a version that was rolled back](../bugs/reversal-starts-rolled-back-version.md)
- [A reverted takeover's handler kept running](../bugs/reverted-handler-keeps-running.md)
- [Aborting a retirement undid a deploy](../bugs/rollback-during-retirement.md)
- [A rollback kept the takeover of a parked version](../bugs/rollback-keeps-takeover-of-parked-version.md)
- [A rollback kept the takeover of a reused version number](../bugs/rollback-keeps-takeover-of-reused-version.md)
- [`rollback --to` kept the withdrawn release as a shadow](../bugs/rollback-keeps-withdrawn-shadow.md)
- [`rollback --to` kept the faulty takeover that it withdrew](../bugs/rollback-kept-withdrawn-takeover.md)
- [A rollback named a retired release as a supplier](../bugs/rollback-names-retired-supplier.md)
- [`rollback --to` restored a release of a retired version](../bugs/rollback-restores-release-of-retired-version.md)
- [`rollback --to` resumed a release that `--park` had withdrawn](../bugs/rollback-resumes-parked-release.md)
- [`rollback --to` gives a fixed version back to its faulty release](../bugs/rollback-returns-version-to-withdrawn-release.md)
- [A plain rollback brought back a reverted patch](../bugs/rollback-revives-reverted-patch.md)
- [A second patch skipped the releases that the first had patched](../bugs/second-patch-skips-releases.md)
- [A second ramp made a projection skip emitted events](../bugs/second-ramp-skips-emitted-events.md)
- [A supplier runs its whole chain of upcasters, including one that the current release has fixed](../bugs/supplier-runs-own-converter-chain.md)
- [A handler's hotfix from before feature level 3 never reached a ramp](../bugs/unfinalized-hotfix-misses-ramp.md)
- [An unrelated hotfix undid a ramp's fix of a handler](../bugs/unrelated-hotfix-undid-ramped-handler.md)
- [A version without a handler of its own got that of another stream type](../bugs/version-without-handler-gets-other-type.md)
- [A withdrawn converter precedes its paused fix](../bugs/withdrawn-converter-precedes-paused-fix.md)
- [A faulty upcaster ran again after it was rolled back or fixed](../bugs/withdrawn-converter-supplies-again.md)
