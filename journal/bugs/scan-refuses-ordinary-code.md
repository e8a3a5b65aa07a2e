# New rules of the scan refused deterministic code

Found by a model tester of workers.

**How it showed.** The scan refused the text of a `List<String>` that shared a generic method with a list of a class without `toString`, a log message that passed through a method, `!=` on two values of a `Map<String, Boolean>`, `left == right ? 0 : ...` in a comparator lambda, and `"text" + (value instanceof Item)`.

**Cause.** The value flow merges all calls of a method, and an erased operand counted as copied unless it had an identity hash. The exemptions looked only at one method's instructions, or at its name. An `instanceof` had the type that it tests.

**Fix.** Both rules need positive evidence: the value flow also marks stable texts, copied values and uncopied values, and a mixed set passes. `TextUsage` follows a text through calls. A comparator is recognized by its interface.

**Cost and limits.** The scan now misses what is mixed or unknown; [the manual](../../docs/deploys.md) lists it. A text with an identity hash that reaches a log only through a field, a collection's `add` or `forEach(context::logInfo)` is still refused.

**Test.** `DeterminismScanTest`.
