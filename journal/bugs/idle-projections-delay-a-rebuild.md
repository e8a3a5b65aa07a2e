# Idle JDBC projections delayed a rebuild past its timeout

Found by a run of all tests on 2 shared cores.

## How it showed

A request of `JdbcProjectionTest.staysExactThroughKillsPausesCrashesAndRebuilds` timed out after 30 s, where the test starts its first rebuild. About 6 s into it, a worker that had just regained two partitions started six handler processes. The failure did not recur in a run of that class alone on 2 cores.

## Cause

Each new runner and each partition's rebuild request called `createTables` before checking whether a build was needed. That starts the application's handler JVM, at niceness 5. Five of the six were for idle projections.

## Fix

The catalog first tries without a plan, and asks for one only if it must create a build.

One node with six projections, on 2 cores with 8 busy threads, after a kill of the worker: `startRebuild` took 10.1, 8.8 and 8.1 s before, and 3.6, 2.7 and 2.5 s after. The two builds ran at the same time on different cores.

## Cost

One more transaction for each new build. The first record after an idle failover waits for the handler process. A rebuild can still wait for its own application's process.

## Test

`JdbcRestartTest.newOwnerOfAnIdleProjectionStartsNoHandlerProcess`
