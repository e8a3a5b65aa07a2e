# A fix under a withdrawn version number kept the faulty rows

Found by a model tester of clients.

**How it showed.** A faulty version 2 went live and was rolled back. The fixed version 2 was deployed during version 1's rebuild. The total stayed 3,000,000 instead of 30,000,000, with no lag, in keyed rows and likewise in PostgreSQL.

**Cause.** A build was identified by its version and stream type alone. The tables of a removed projection were adopted in the same way.

**Fix.** A generation records when each projection was last added or changed its version, and a build records the last generation that deployed it. A build from before that change is adopted only by its own release. Otherwise a new one replaces it.

**Cost.** Two small fields. A rollback to a projector other than the one that last ran the live rows rebuilds them.

**Rejected, or still open.** Comparing with the version in the stored checkpoint misses a generation during which the runner stored nothing. Feature level 1 records no changes. As in `projection rebuild`, the partitions of a keyed projection switch one by one, because the version number stays.

**Test.** `ProjectionExactnessTest.fixUnderAWithdrawnVersionNumberIsRebuilt` and `tablesOfARemovedProjectionAreRebuiltByOtherCode`
