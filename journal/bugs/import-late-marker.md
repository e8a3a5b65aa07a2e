# Three more ways to cut over at an old marker

Found by a model tester of imports.

**Symptom.** A marker reached the log after its cutover was aborted, or `import resync` ended its cutover. `import abort` and
`import rollback` did not void it, and the next cutover left 50 of 50 streams without a committed update. After an abort with some live
buckets, the others went live at the void marker, or at a new one that nothing had verified.

**Cause.** Both commands voided markers only during a cutover, and `resync` only if one was void already. `LogFeed` took any live
bucket as proof that the marker had been accepted.

**Fix.** Both commands always void the markers, and so does a `resync` that ends a cutover. The one that `import start` runs for a
restored log continues the cutover in the same write. A void marker is never accepted, and only a bucket that has reached or passed a
marker proves its acceptance. For that, a superseded marker is now stored as void.

**Cost.** After any abort, a resynchronization needs a new marker. A marker that reaches the log after the last abort
has [its own fix](import-marker-after-last-abort.md).

**Test.** `DelayedMarkerTest`.
