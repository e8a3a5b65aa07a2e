# Modules, packages and the suite's duration

## Problem

A code review found fault injectors and a second history store on every node's class path, packages of up to 58
classes, package cycles in seven modules, and 89 files that used Guava without a POM declaring it.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where to divide a package | Along the layers of the symbol references that javac resolves. Only members used across the new boundary became public: one for `core.replica.host`, about 190 for `storage.runs`. | Separating the resets of `engine`, which would have formed a cycle. |
| Where the in-memory store lives | In the test JAR of `core`. It is built even with `maven.test.skip`, because Maven still resolves it. | Its own module: the tests of `core` need it, and it needs `core`. |
| How to mark the API | A list in docs/architecture.md, `client.internal`, and a check of every public signature. `sdk` and `testkit` had no public internal class. | Moving `Release` out of `engine`, which would break existing tests of workflows. |
| Where `ArchitectureTest` runs | In a module that depends on all others. | In `system-tests`, whose nodes would then get RocksDB and the simulator. |

Declaring Guava selected its JRE build in every module. `worker` had compiled against the Android build, while nodes ran the other.
The dependency check found three unused JARs in the archive.

## The suite's duration

The suite took 23 minutes on 32 cores. Only the system tests used more than one JVM. In one serial run on a busy machine, the other
modules had not finished after 20 minutes: the simulator's transfer, workflow and import seeds took 354 s on one thread,
`worker` about 160 s, and two placement simulations 145 s. A wrong guess was that the second Maven run compiles again; it does not.

Independent modules now run side by side, with one JVM and one seed for every eight cores. The system tests still run alone, because they
have time limits. The gain has not been measured on a quiet machine.

With four JVMs and a load average of 60, `ParkingTest` once made no progress for 7 minutes. I wrongly suspected the virtual thread
scheduler. `TestWorker` was waiting on the link of a closed worker, which is fixed.
