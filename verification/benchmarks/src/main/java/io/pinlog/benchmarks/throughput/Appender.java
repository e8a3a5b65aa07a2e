package io.pinlog.benchmarks.throughput;

import io.pinlog.api.v1.Payload;
import io.pinlog.local.load.Acknowledgement;
import java.util.concurrent.CompletableFuture;

/**
 * A store of streams, numbered from 0, that checks each append's epoch and position. Thread-safe.
 */
interface Appender {
  String getStreamIdPrefix();

  /** Returns the epoch under which this process owns the stream. */
  long getEpoch(String streamId);

  CompletableFuture<Acknowledgement> appendEvent(
      int streamIndex, long epoch, long position, String requestId, Payload payload);
}
