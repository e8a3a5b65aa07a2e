# Malformed bytes in a command looked like disk damage

Found by a model tester of the replicated store, by reading.

**Symptom.** A restored value that was no message, or such a value in the named table of level 1 refusals, made apply throw `CorruptDataException`. Every replica would then wait for a peer's state.

**Cause.** Bytes from a command were parsed as if the store had written them.

**Fix.** A restore refuses such a value, and a deletion skips it. Tables that earlier builds stored unchecked are checked from feature level 3.

**Cost.** A restore parses those values once.

**Test.** `MalformedValueTest`.
