# The in-flight limit counted finished requests

Found by a model tester of the clients.

**Symptom.** One of 8 chains of requests got `OVERLOADED` under a limit of 8.

**Cause.** The count fell after the caller's callbacks had run.

**Fix.** The caller gets a second future, which completes after the count has fallen and passes a cancellation on.

**Cost.** One more future for each request; not measured.

**Test.** `PinlogClientTest.finishedRequestDoesNotCountAsInFlightInItsCallback`.
