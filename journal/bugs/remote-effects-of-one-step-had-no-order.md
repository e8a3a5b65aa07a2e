# The remote effects of one step had no order

Found by a model tester of tasks.

**How it showed.** A step scheduled 100 remote effects, and a poll got them in an arbitrary order.

**Cause.** Each effect was queued by a thread of its own. Effects that shared a log entry were ordered by the text of their IDs.

**Fix.** From feature level 5, the command that queues one of them also queues the step's other unstarted effects for that handler. The queue index is the log index, followed by 21 bits for the rank. It exceeds every index of level 4, so the key's format and the readers are unchanged.

**Rejected.** Queueing them one after another needs no stored change, but a commit for each effect in sequence. Sorting them as they arrive would not help a poll that is already waiting.

**Cost and limits.** One scan of the step's tasks for each of its handlers. The store cannot tell that a local handler is running an effect, so a step is queued singly, without an order, while a deploy has left such an attempt running. So is a step whose stream parks during that command. Two steps of one workflow that commit before either is queued can still change places.

**Test.** `RemoteEffectWaitTest#effectsOfOneStepAreLeasedInTheOrderOfTheirDecisions`.
