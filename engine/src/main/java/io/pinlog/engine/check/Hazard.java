package io.pinlog.engine.check;

/** A kind of nondeterminism, and what to use instead. */
enum Hazard {
  CLOCK("reads the clock; use Context.getTime"),
  RANDOMNESS("is random; use Context.getRandom or Context.createId"),
  INPUT_OUTPUT("does I/O; use an effect"),
  ENVIRONMENT("depends on the process or its host; put the value in an event"),
  THREADS("uses threads; a step runs on one thread"),
  REFLECTION("uses reflection or native code, which the scan cannot follow"),
  MUTABLE_STATIC(
      "is mutable static state; keep the value in the workflow's state, or make it a constant"),
  IDENTITY_HASH("uses an identity hash code, which differs between JVM runs"),
  DEFAULT_LOCALE("uses the default locale; pass a Locale such as Locale.ROOT"),
  DEFAULT_TIME_ZONE("uses the default time zone; use java.time with an explicit ZoneId"),
  DEFAULT_CHARSET("uses the default charset; pass a Charset"),
  ITERATION_ORDER(
      "depends on the iteration order of Set.of, Map.of, their copyOf, or a hash table with enum or identity keys, which differs between JVM runs; use a List or a sorted collection");

  private final String explanation;

  Hazard(String explanation) {
    this.explanation = explanation;
  }

  String getExplanation() {
    return explanation;
  }
}
