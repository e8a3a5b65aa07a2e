# A backlog of steps starved a worker's other virtual threads

**Symptom.** After a pause of one one-core node at 50% of the peak, some writes waited 7.4 s, while for 3 s of that no other write took 0.8 s. That run's logs were not kept, so this cause is likely but not proven.

**Cause.** The step executor called `Thread.yield` every 2 ms. In JDK 25, that puts the thread into its carrier's submission queue, and a carrier reads one queue until it is empty.
A virtual thread that a platform thread starts or wakes is in another queue. So while every carrier had steps to run, no replay of several pages, handoff, timer scan or job continued. A program with one yielding thread for each carrier starved all of 24 others for its 2 s.

**Fix.** If a virtual thread waits for a carrier, the executor parks for a nanosecond instead. The carrier then chooses a queue at random. That program's threads started within 48 ms.

**Test.** `StepExecutorTest.otherVirtualThreadsRunDuringABacklog`. The simulator has a scheduler of its own, and could not find this.
