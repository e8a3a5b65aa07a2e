# A MySQL failover stored a transaction twice if its first changes cancelled out

Found by a model tester of clients and imports.

**How it showed.** A transaction locked and unlocked a row, and inserted another. After its redelivery from a replica, the histories had all three changes twice. Only the marker failed.

**Cause.** Only the first line after a possible failover was compared with a redelivery. It could recur, so it counted as new, and so did the later lines. The enumeration then found a second case: a redelivery that starts at a later occurrence of a change was taken to start at the first, and the lines after the first mismatch counted as new.

**Fix.** `RepeatedChanges` keeps the suspicion for as long as the lines are repeats. If two consecutive lines contradict its assumption, and have been delivered in that order before, the import stops as ambiguous.

**Cost and limits.** The lines before the stop may be stored, so the message asks for `import resync`. Lines that equal the complete redelivery of a shorter transaction are taken for that, which can omit changes that cancel out.

**Test.** `TransactionChangesTest` enumerates the transactions of up to five changes on two rows, with each point of failure and of resumption.
