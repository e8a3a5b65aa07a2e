# Reads of one stuck record blocked the upcast reads of other applications

Found by a model tester of stuck code.

**How it showed.** After 32 `?upcast` reads of a record whose upcaster was stuck, that of another application got status 503 after 15 s.

**Cause.** Each read held one of the worker's eight page permits while it [waited 10 s for the stuck call](stuck-record-takes-all-converter-threads.md).

**Fix.** The timeout counts from the start of the running call. After those 10 s, every read of the record fails at once.

**Cost and limits.** One clock read for each call. Other reads can still wait during those first 10 s. The stuck call itself [kept its page permit](stuck-converters-keep-page-permits.md).

**Test.** `ProjectorPermitsTest.conversionFailsWithoutWaitingOnceTheRunningCallHasExceededTheTimeout`, which failed before the fix.
