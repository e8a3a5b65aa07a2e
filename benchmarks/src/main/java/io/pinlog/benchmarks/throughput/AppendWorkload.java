package io.pinlog.benchmarks.throughput;

import com.google.protobuf.UnsafeByteOperations;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.StoreClient;
import io.pinlog.client.StreamTypeEpochs;
import io.pinlog.harness.load.Acknowledgement;
import io.pinlog.harness.load.Violations;
import io.pinlog.harness.load.Workload;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;

/** Fenced appends of 512 random bytes. A stream has at most one append in flight. */
final class AppendWorkload implements Workload {
  private static final int PAYLOAD_BYTES = 512;

  private final StoreClient store;
  private final StreamTypeEpochs epochs;
  private final String streamIdPrefix;
  private final long seed;
  private final AtomicLongArray nextPositions;
  private final AtomicIntegerArray inFlightCounts;

  AppendWorkload(
      StoreClient store,
      StreamTypeEpochs epochs,
      String streamIdPrefix,
      int streamCount,
      long seed) {
    this.store = store;
    this.epochs = epochs;
    this.streamIdPrefix = streamIdPrefix;
    this.seed = seed;
    this.nextPositions = new AtomicLongArray(streamCount);
    this.inFlightCounts = new AtomicIntegerArray(streamCount);
  }

  @Override
  public int getStreamCount() {
    return nextPositions.length();
  }

  @Override
  public String getStreamId(int streamIndex) {
    return streamIdPrefix + streamIndex;
  }

  @Override
  public Payload createPayload(long requestNumber) {
    byte[] data = new byte[PAYLOAD_BYTES];
    new SplittableRandom(seed + requestNumber).nextBytes(data);
    return Payload.newBuilder()
        .setType("Event")
        .setSchemaVersion(1)
        .setData(UnsafeByteOperations.unsafeWrap(data))
        .build();
  }

  @Override
  public boolean tryReserveStream(int streamIndex) {
    return inFlightCounts.compareAndSet(streamIndex, 0, 1);
  }

  @Override
  public CompletableFuture<Acknowledgement> sendWrite(
      int streamIndex, String requestId, Payload payload) {
    String streamId = getStreamId(streamIndex);
    return store
        .appendRecords(
            AppendRequest.newBuilder()
                .setStreamId(streamId)
                .setEpoch(epochs.getEpoch(streamId))
                .setExpectedPosition(nextPositions.get(streamIndex))
                .addRecords(StreamRecord.newBuilder().setRequestId(requestId).setPayload(payload))
                .build())
        .thenApply(
            response -> {
              nextPositions.incrementAndGet(streamIndex);
              return new Acknowledgement(response.getPosition(), response.getEpoch(), 0);
            })
        .whenComplete((acknowledgement, error) -> inFlightCounts.set(streamIndex, 0));
  }

  @Override
  public StreamChecker createChecker(String streamId, Violations violations) {
    long expectedEpoch = epochs.getEpoch(streamId);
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
