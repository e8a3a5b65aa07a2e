# The remote effects of one step had no order

Found by a model tester of tasks.

**How it showed.** A step scheduled 100 remote effects, and a poll got them in an arbitrary order.

**Cause.** Each effect was queued by a thread of its own. Effects that shared a log entry were ordered by the text of their IDs.

**Fix.** From feature level 5, the command that queues one of them also queues the step's other unstarted effects for that handler. Their keys in the queue have the decision's position and index before the task ID.

**Rejected.** The first version shifted the log index by 21 bits to make room for a rank, and passed its tests. But each restore adds 2^40 to the log index, so the fourth would have overflowed. Queueing them one after another needs no stored change, but a commit for each effect in sequence. Sorting them as they arrive would not help a poll that is already waiting.

**Cost and limits.** One scan of the step's tasks for each of its handlers, and 13 bytes in each key. The store cannot tell that a local handler is running an effect, so a step is queued singly, without an order, while a deploy has left such an attempt running. So is a step whose stream parks during that command. Two steps of one workflow that commit before either is queued can still change places.

**Test.** `RemoteEffectWaitTest#effectsOfOneStepAreLeasedInTheOrderOfTheirDecisions` and `#effectThatStillRunsLocallyIsNotQueuedWithItsStep`.
