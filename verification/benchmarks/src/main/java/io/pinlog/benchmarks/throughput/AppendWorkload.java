package io.pinlog.benchmarks.throughput;

import com.google.protobuf.UnsafeByteOperations;
import io.pinlog.api.v1.Payload;
import io.pinlog.local.load.Acknowledgement;
import io.pinlog.local.load.RandomBytes;
import io.pinlog.local.load.Violations;
import io.pinlog.local.load.Workload;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;

/** Fenced appends of 512 random bytes. A stream has at most one append in flight. */
final class AppendWorkload implements Workload {
  static final int PAYLOAD_BYTES = 512;

  private static final long RESERVED_BIT = Long.MIN_VALUE;

  private final Appender appender;
  private final long seed;

  /** For each stream, in one cache line: its next position with RESERVED_BIT, and its epoch. */
  private final AtomicLongArray streamStates;

  AppendWorkload(Appender appender, int streamCount, long seed) {
    this.appender = appender;
    this.seed = seed;
    this.streamStates = new AtomicLongArray(2 * streamCount);
    for (int index = 0; index < streamCount; index++) {
      streamStates.setPlain(2 * index + 1, appender.getEpoch(getStreamId(index)));
    }
  }

  /** Returns the request number that {@link #createPayload} put into {@code data}. */
  static int getRequestNumber(byte[] data) {
    return ByteBuffer.wrap(data).getInt();
  }

  static Payload wrapPayload(byte[] data) {
    return Payload.newBuilder()
        .setType("Event")
        .setSchemaVersion(1)
        .setData(UnsafeByteOperations.unsafeWrap(data))
        .build();
  }

  @Override
  public int getStreamCount() {
    return streamStates.length() / 2;
  }

  @Override
  public String getStreamId(int streamIndex) {
    return appender.getStreamIdPrefix() + streamIndex;
  }

  @Override
  public Payload createPayload(long requestNumber) {
    byte[] data = RandomBytes.createBytes(seed + requestNumber, PAYLOAD_BYTES);
    ByteBuffer.wrap(data).putInt(Math.toIntExact(requestNumber));
    return wrapPayload(data);
  }

  @Override
  public boolean tryReserveStream(int streamIndex) {
    long state = streamStates.get(2 * streamIndex);
    return (state & RESERVED_BIT) == 0
        && streamStates.compareAndSet(2 * streamIndex, state, state | RESERVED_BIT);
  }

  @Override
  public CompletableFuture<Acknowledgement> sendWrite(
      int streamIndex, String requestId, Payload payload) {
    long position = streamStates.get(2 * streamIndex) & ~RESERVED_BIT;
    return appender
        .appendEvent(
            streamIndex, streamStates.get(2 * streamIndex + 1), position, requestId, payload)
        .whenComplete(
            (_, error) ->
                streamStates.setRelease(2 * streamIndex, error == null ? position + 1 : position));
  }

  @Override
  public StreamChecker createChecker(String streamId, Violations violations) {
    long expectedEpoch = appender.getEpoch(streamId);
    return (record, requestNumber) -> {
      if (record.getEpoch() != expectedEpoch) {
        violations.addViolation(
            Violations.Kind.FENCING,
            "Stream %s, position %d: expected epoch %d, found %d"
                .formatted(streamId, record.getPosition(), expectedEpoch, record.getEpoch()));
      }
    };
  }
}
