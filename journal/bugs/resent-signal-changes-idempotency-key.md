# A resent signal's effect gets another idempotency key after a restore

Found by a model tester of backups.

**How it showed.** A signal that the backup lacks is resent, and its effect's request contains the step's time. The key differs from the original's.

**Cause.** The key covers the request, and the original time was lost with the record.

**Fix.** None is possible. The restored cluster has the same inputs whether the lost request differed only in a timestamp, or also in an amount or a recipient that depends on the time. The first case needs the same key and the second another, or its receiver silently drops a different payment. Only the application can tell them apart, by leaving the time out of the request.

**Proof.** Take one backup, in which a claim is open, and two histories that the restore loses. In the first, an approval at 10:00 decided the request R. In the second, an approval at 9:00 decided a request that is another payment, such as that of the previous billing period. In both, the restored cluster then gets the same approval at 10:01, and decides the request S, which the application regards as the payment R. The first history needs the lost effect's key for S, and the second needs another key. The restored cluster reads the same bytes in both, so it computes one key K. To satisfy both, the original cluster must have given K to R and not to the request of 9:00, although their steps differ only in the time, as R and S do. It must therefore know which requests are the same payment. That relation is not in the logic's output unless the logic states it, which is the business key. Storing each key outside the cluster before its effect runs does not help: it recovers the lost key, but not whether S is that payment.

**Cost and limits.** [Other keys that were considered](../backup.md#effect-keys-after-a-restore) each fail one of the two cases.

**Test.** `BusinessKeyTest`. The application now says so with a [business key](../backup.md#business-keys).
