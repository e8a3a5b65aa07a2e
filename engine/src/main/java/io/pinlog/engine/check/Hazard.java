package io.pinlog.engine.check;

/** A kind of nondeterminism, and what to use instead. */
enum Hazard {
  CLOCK("reads the clock; use Context.getTime"),
  RANDOMNESS("is random; use Context.getRandom or Context.createId"),
  INPUT_OUTPUT("does I/O; use an effect"),
  LOGGING("would log again on every replay; use Context.logInfo or Context.logWarning"),
  ENVIRONMENT("depends on the process or its host; put the value in an event"),
  THREADS("uses threads; a step runs on one thread"),
  REFLECTION("uses reflection or native code, which the scan cannot follow"),
  MUTABLE_STATIC(
      "is mutable static state; keep the value in the workflow's state, or make it a constant"),
  IDENTITY_HASH("uses an identity hash code, which differs between JVM runs"),
  REFERENCE_COMPARISON(
      "compares references to values of which a restored state holds copies; use equals"),
  DEFAULT_LOCALE("uses the default locale; pass a Locale such as Locale.ROOT"),
  DEFAULT_TIME_ZONE("uses the default time zone; use a ZoneOffset or TimeZones.getRules"),
  TIME_ZONE_RULES(
      "uses the JDK's time-zone rules, which change with its updates; use a ZoneOffset or TimeZones.getRules"),
  LOCALE_DATA(
      "uses the JDK's locale data, which changes with its updates; use an explicit pattern, or format in an effect"),
  APPROXIMATE_MATH("can differ between processors and after compilation; use StrictMath"),
  EXCEPTION_MESSAGE(
      "reads a message that the JVM words differently between runs and versions; use a text or an exception class of your own"),
  RESOURCE_ERROR(
      "can recover from a stack overflow or an exhausted heap, which a replay does not repeat; catch RuntimeException"),
  DISCARDED_ORDER(
      "receives a collection with an order of its own, but stored sets and maps are sorted by value (enums by name, records by their JSON); use a List, or a HashSet or HashMap if order does not matter. From engine version 2, a field that only states have may also hold an EnumMap or EnumSet"),
  JSON_ANNOTATION(
      "would be ignored, because the JSON form has every field under its own name; rename the field, or hide it with Logic.createView"),

  DEFAULT_CHARSET("uses the default charset; pass a Charset"),
  ITERATION_ORDER(
      "depends on the iteration order of Set.of, Map.of, their copyOf, or a hash table with enum or identity keys, which differs between JVM runs; use a List, a sorted collection such as a TreeMap or an EnumMap, or a sort without ties");

  private final String explanation;

  Hazard(String explanation) {
    this.explanation = explanation;
  }

  String getExplanation() {
    return explanation;
  }
}
