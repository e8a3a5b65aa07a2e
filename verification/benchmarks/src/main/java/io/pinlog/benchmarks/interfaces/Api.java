package io.pinlog.benchmarks.interfaces;

/** Blocking operations through one interface. Each returns a number that the scenario checks. */
interface Api extends AutoCloseable {
  /** Sends the counter's {@code Add} signal, and returns its position. */
  long sendSignal(String streamId, String requestId, String json) throws Exception;

  /** Returns the total of a counter. */
  long queryTotal(String streamId) throws Exception;

  /** Returns the new epoch. */
  long acquireStream(String streamId) throws Exception;

  /** Returns the record's position. */
  long appendEvent(String streamId, long epoch, long position, String json) throws Exception;

  /** Reads a whole history, and returns the sum of {@link String#hashCode} over its payloads. */
  long readStream(String streamId) throws Exception;

  /** Like {@link #readStream} for all streams of a type: a subscription, or the CLI's export. */
  long readType(String streamType) throws Exception;

  /** Lists all workflows of a type, and returns their count. */
  long listWorkflows(String streamType) throws Exception;

  /** Returns the sum of {@code claimCount} over a projection's rows. */
  long readProjection(String name) throws Exception;

  /** Reads the cluster's status, and returns its node count. */
  long countNodes() throws Exception;

  @Override
  default void close() {}
}
