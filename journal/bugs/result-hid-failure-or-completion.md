# A result hid a failing view, and a parking hid a completion

Found by a model tester of tasks.

**How it showed.** The result of a completed workflow whose `createView` threw was a success with a null state. After `rollback --park`, a late outcome of a child turned a result's status from `COMPLETED` into `PARKED`.

**Cause.** A query of a closed workflow omits a state that it cannot compute, so that an operator still sees the head and the tasks. The result was that query. JSON, the listings and the search let each parking replace the status.

**Fix.** The query says why its state is empty, and the result of a completed workflow fails with that error, as an archived one did. Only an open workflow has the status `PARKED`.

**Limits.** A worker of 0.4.0 reports no cause, so its result stays null.

**Tests.** `ReplyTest.resultOfACompletedWorkflowFailsWithItsView` and `ApiJsonTest`.
