# A trailing slash turned a lookup into a listing

Found by a model tester of the interfaces.

**How it showed.** `GET /v1/projections/NAME/rows/`, for the empty key, returned a page of all rows. An empty stream ID or type did the same for streams, workflows and retention policies, and the key `k/result/` got the result of `k`.

**Cause.** Every route's pattern accepted a trailing slash, and the first match won.

**Fix.** Patterns are exact. A trailing slash is removed only if no route takes it as part of a key, and none would take a value after it.

**Test.** `HttpApiTest.trailingSlashNeverTurnsALookupIntoAnotherRequest`
