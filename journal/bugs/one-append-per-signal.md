# One refusal made a backlog commit one signal per append

Found by a model tester of histories under faults.

**Symptom.** After a failover, signals to a busy stream waited 3.5 to 110 s.

**Cause.** When the store refused an append, here for a retried delivery that had a stored refusal, the rest of the batch ran one step at a time.

**Fix.** A refusal halves the round, and a commit doubles it.

**Cost.** Finding a refused step takes a logarithmic number of appends, each of which executes its steps again.

**Test.** `DeliveryTest.refusedDeliveryInABacklogDoesNotCostEverySignalAnAppend`, which needed 502 appends before.
