# A worker of 0.2.0 ran a paused ramp's handler for an older version

Found by a model tester of upgrades before their finalization.

**How it showed.** Version 2 dropped a handler, and version 3 had it again with `--ramp 0`. After a return to 0.2.0, version 1 ran the handler of version 3, and the next deploy made that permanent. The takeover of one old version stored the same kind of supplier.

**Cause.** `Supplier.schema_version` limited a handler to one logic version, and 0.2.0 ignores that field for handlers.

**Fix.** Such a supplier has its own kind, `SUPPLIER_VERSION_HANDLER`, which 0.2.0 skips. Ordering it last would fail where every supplier of a handler is limited.

**Cost and limits.** A node of 0.2.0 selects handlers as if it had planned the generation. So it may run a shared handler for a version to which this build supplies that version's own.

**Test.** `HandlerPlanningTest.previousBuildSeesNoHandlerThatIsLimitedToOneVersion`
