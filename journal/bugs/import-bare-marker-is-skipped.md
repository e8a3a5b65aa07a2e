# A bare marker leaves the legacy writers stopped

Found by [the audit](waits-in-takeovers-cutovers-and-cold-nodes.md#a-marker-without-an-id).

**How it showed.** A program answered `source.fenceRequestPath` with `{"pinlog":"fence"}`, as 0.2.0 allowed. After any aborted import of a change log in the cluster, the cutover skipped that marker and waited.

**Why it stays.** A void marker [can arrive at any time](import-marker-of-another-cutover.md), also after the next request, and [in another import's log](import-linked-log-accepts-void-marker.md).
A log that ends with such a late marker, while the connector lags, has the same bytes at the same times as one with a valid answer. An importer that accepts the second loses updates in the first.

| Rejected rule | Why |
|---|---|
| Accept a bare marker that follows the request | `DelayedMarkerTest#markersThatArriveDuringALaterCutoverAreVoid` and `#abortOfAnotherImportVoidsTheMarkerOfARequestedCutover` have a void one there |
| Accept it if the aborted import had another path and other tables | `#importSkipsTheMarkerOfAnotherImportsAbortedCutover` has a void one there |
| Create no request file if a bare marker would be skipped | A program that answers with `marker-sql` or with the ID works, and would never be asked |

**Mitigation.** `import abort` and `import rollback` say that later cutovers skip the marker. So do `import check`, `import start` and `import cutover`, before the request. The changelog has the upgrade step.
A program whose output nobody reads still waits.

**Test.** `DelayedMarkerTest#checkWarnsThatABareMarkerWillBeSkipped` and `#checkWarnsOfBareMarkersAfterTheImportsOwnAbort`. The case `markers/bare-marker-leaves-writers-stopped.py`.

Resolved by [the rules of a cutover](../import-cutover-rules.md).
