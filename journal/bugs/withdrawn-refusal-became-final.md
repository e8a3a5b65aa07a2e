# An attempt made a withdrawn refusal final

Found by a model that fixed the [interrupted reset](interrupted-reset-refuses-signals.md), from reading the code.

**How it showed.** In a test, a delivery's append failed on a reset's revocable refusal. That was withdrawn, and the attempt then stored a final one.

**Cause.** The receiver took the store's `REJECTED` for a decision of its own.

**Fix.** That failure has its own reason. The receiver then only reads the outcome, and answers `UNAVAILABLE` if the delivery is pending again. Revocable refusals exist only from feature level 3.

**Cost.** None.

**Test.** `ResetTest.attemptThatRacesWithAWithdrawalStoresNoFinalRefusal`.
