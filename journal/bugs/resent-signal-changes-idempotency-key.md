# A resent signal's effect gets another idempotency key after a restore

Found by a model tester of backups.

**How it showed.** A signal that the backup lacks is resent, and its effect's request contains the step's time. The key differs from the original's.

**Cause.** The key covers the request, and the original time was lost with the record.

**Fix.** None is possible. The restored cluster has the same inputs whether the lost request differed only in a timestamp, or also in an amount or a recipient that depends on the time. The first case needs the same key and the second another, or its receiver silently drops a different payment. Only the application can tell them apart, by leaving the time out of the request.

**Cost and limits.** [Other keys that were considered](../backup.md#effect-keys-after-a-restore) each fail one of the two cases.

**Test.** `BusinessKeyTest`. The application now says so with a [business key](../backup.md#business-keys).
