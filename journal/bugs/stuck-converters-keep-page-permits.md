# Eight stuck upcaster calls stopped all upcast reads of a worker

Found by a model tester of stuck code.

## How it showed

An upcaster's regular expression backtracked on four records in each of two generations. Every `?upcast` read on that worker then timed out, for all applications, until its restart.

## Cause

A call that is stuck in JDK code never returns, so its read never released one of the worker's eight page permits.

## Fix

A waiting read takes the permit of a page whose current record has been converting for 10 s. The permits of converter calls bound such pages.

## Cost

One clock read for each record. Other reads can still wait for those 10 s. A record whose replay takes that long also loses its permit, so more than eight pages can be in memory.

## Test

`RecordConverterTest.stuckConversionsDoNotKeepThePagePermits`, which fails if no permit is taken back. The script that showed the bug passes.
