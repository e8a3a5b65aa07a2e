package io.pinlog.experiments;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StreamKey;
import io.pinlog.local.load.ZipfSampler;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.LongToIntFunction;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Applies batches of 512-byte appends to stores as a partition does, and checks every answer. */
final class AppendWorkload {
  static final int BATCH_SIZE = 64;

  private static final int PAYLOAD_BYTES = 512;

  private record Append(StreamKey stream, long position, ByteString requestId, ByteString body) {}

  /** The time to apply one batch. */
  final Histogram batchMicros = new Histogram(3);

  /** The CPU time of the calling thread inside the stores. */
  long applyCpuNanos;

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final SplittableRandom random = new SplittableRandom(1);
  private final ZipfSampler sampler;
  private final int[] nextPositions;
  private final List<List<Append>> batches;

  AppendWorkload(int streamCount, int storeCount) {
    sampler = new ZipfSampler(streamCount);
    nextPositions = new int[streamCount];
    batches = Stream.<List<Append>>generate(ArrayList::new).limit(storeCount).toList();
  }

  static StreamKey createStreamKey(int streamIndex) {
    return new StreamKey("shipment/" + streamIndex);
  }

  int getStoreIndex(StreamKey stream) {
    return stream.getSlot() * batches.size() / Slots.COUNT;
  }

  int getRecordCount(int streamIndex) {
    return nextPositions[streamIndex];
  }

  /** Appends once to each stream, the busiest last. */
  void createStreams(List<HistoryStore> stores) {
    appendRecords(stores, nextPositions.length, count -> nextPositions.length - 1 - (int) count);
  }

  void appendRecords(List<HistoryStore> stores, long appendCount) {
    appendRecords(stores, appendCount, _ -> sampler.drawIndex(random));
  }

  private void appendRecords(
      List<HistoryStore> stores, long appendCount, LongToIntFunction streamSelector) {
    for (long count = 0; count < appendCount; count++) {
      Append append = createAppend(streamSelector.applyAsInt(count));
      int storeIndex = getStoreIndex(append.stream());
      List<Append> batch = batches.get(storeIndex);
      batch.add(append);
      if (batch.size() == BATCH_SIZE) {
        applyBatch(stores.get(storeIndex), batch);
      }
    }
    for (int index = 0; index < stores.size(); index++) {
      applyBatch(stores.get(index), batches.get(index));
    }
  }

  private Append createAppend(int streamIndex) {
    ByteBuffer payload = ByteBuffer.allocate(PAYLOAD_BYTES);
    while (payload.hasRemaining()) {
      payload.putLong(random.nextLong());
    }
    ByteString requestId =
        ByteString.copyFromUtf8(new UUID(random.nextLong(), random.nextLong()).toString());
    StreamRecord body =
        StreamRecord.newBuilder()
            .setRequestIdBytes(requestId)
            .setKind(RecordKind.EVENT)
            .setPayload(
                Payload.newBuilder().setData(UnsafeByteOperations.unsafeWrap(payload.array())))
            .build();
    return new Append(
        createStreamKey(streamIndex), nextPositions[streamIndex]++, requestId, body.toByteString());
  }

  private void applyBatch(HistoryStore store, List<Append> batch) {
    long startCpuNanos = threads.getCurrentThreadCpuTime();
    long startNanos = System.nanoTime();
    long logIndex = store.getAppliedIndex() + 1;
    HistoryTransaction transaction = store.beginTransaction();
    batch.forEach(append -> transaction.announceAppend(append.stream(), append.requestId()));
    for (Append append : batch) {
      transaction.setSavepoint();
      ByteString state = transaction.getStreamState(append.stream());
      long position = state == null ? 0 : Keys.decodeLong(state, 0);
      checkState(
          position == append.position(),
          "Expected position %s, found %s",
          append.position(),
          position);
      checkState(
          position == 0 || transaction.findPosition(append.stream(), append.requestId()) < 0,
          "Expected a new request ID in stream %s",
          append.stream());
      transaction.appendRecord(
          append.stream(), position, 1, logIndex, append.requestId(), append.body());
      transaction.putStreamState(append.stream(), Keys.encodeLong(position + 1));
    }
    transaction.commit(logIndex, ByteString.EMPTY);
    batchMicros.recordValue((System.nanoTime() - startNanos) / 1000);
    applyCpuNanos += threads.getCurrentThreadCpuTime() - startCpuNanos;
    batch.clear();
  }
}
