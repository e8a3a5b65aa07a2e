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

`DeterminismScanTest` holds 66 programs that must be refused and 23 that must be accepted, all model-written.

## Nested collections and identity hashes

The first analysis tracked only which variables held an unordered collection. It missed `Map.of("eu", Set.of(...))`, anything returned through an interface or a lambda, and `Objects.hash(anEnum)`. All three need the contents of containers, so it became a points-to analysis (`ValueFlow`) with a model of the JDK's containers. "Has an identity hash" is one more value that flows: a hash table is unordered once such a value reaches its keys. The analysis is context-insensitive, which would let a helper like `checkNotNull` mix all its callers' collections, so a returned parameter is resolved for each call.

## Real libraries

We assumed that the scan erred towards accepting. `LibrarySurvey` disproved that. It has 20 deterministic and 8 nondeterministic one-line uses (model-labelled) of Guava 33.8.0, Commons Lang 3.22.0, Codec 1.23.0, Collections 4.6.0 and Math 3.6.1, Joda-Money 2.0.3, Gson 2.15.0 and libphonenumber 9.0.43.

| Scan | False refusals of 20 | Misses of 8 |
|---|---|---|
| First version | 12 | 1 |
| With the points-to analysis | 12 | 0 |
| And the exemptions below | 5 | 0 |

Six of seven Guava uses were refused, five of them because `Preconditions` logs and calls `identityHashCode` when an argument's `toString` throws. Inside libraries the scan now ignores `java.util.logging`, code that runs only in a handler or before a throw, and a static field that nothing reads (`Hashing` seeds one from the clock). Everywhere, a zero-length static array is immutable. The exemptions were derived from this same sample, so 25% is optimistic for other libraries.

The five that remain use thread locals, system properties, reflection, a static singleton or the default locale on ordinary paths. A built-in list of trusted libraries was rejected: `Stopwatch` and `RandomStringUtils` are in the same packages as the harmless classes. The slowest scan took 0.7 s on a loaded machine.
