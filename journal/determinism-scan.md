# The determinism scan

## Problem

A digest mismatch is found at replay, which may be months after the deploy that caused it. The scan moves the common causes to deploy time. A false refusal blocks a deploy, while a miss is still caught by digests, so the scan errs towards accepting.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Which code? | Every class in the JAR: effect handlers do I/O by design. Every method of a referenced class: one clock call in a utility class would refuse all its users, and a new helper would change old fingerprints. | Rapid type analysis from the logic, plus the overrides that the JDK can call. Fingerprints use the same set. |
| Which JDK calls? | Following calls into the JDK: ordinary classes reach caches, locks and the clock. An allow list: it refuses whatever nobody thought of. | A deny list of members, with operand checks for format strings and hash codes. |
| `Set.of` and `Map.of`? | Refusing the factories: a constant set used for `contains` is ordinary Java. | Following each creation site through fields, parameters and results, and refusing only where order is observed. |
| Static collections? | Refusing every static field of a mutable type: lookup tables filled by a static initializer are ordinary. | Refusing mutation that is reachable without passing through a static initializer. |

The scan still refuses an order-insensitive `for` loop over `Set.of`, such as a sum, and a benign static cache. The first has an easy rewrite. The second can be in a library, which is why a JAR can declare classes deterministic.

`DeterminismScanTest` holds 40 programs that must be refused and 15 that must be accepted, all model-written. The false refusal rate on real third-party libraries has not been measured.
