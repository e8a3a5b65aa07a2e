package io.pinlog.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.StreamKey;
import io.pinlog.storage.runs.file.RequestFilter;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.wal.PowerLossDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Deduplication with filters that fit their budget wholly, partly or not at all. */
class RequestFilterTest {
  private static final int RECORD_COUNT = 60_000;
  private static final StreamKey STREAM = new StreamKey("order/1");
  private static final StoreOptions OPTIONS =
      new StoreOptions(1 << 20, 64 << 10, 8 << 10, /* blockBytes= */ 512, /* recordFanIn= */ 8);

  private final PowerLossDirectory directory = new PowerLossDirectory();

  /** The last column bounds the disk reads for 1,000 new request IDs. */
  @ParameterizedTest
  @CsvSource({"0, 12000", "8, 700", "12, 150", "24, 15"})
  void smallerBudgetCostsReadsButNoAnswer(int bitsPerRecord, int maxReadCount) {
    long budgetBytes = (long) RECORD_COUNT * bitsPerRecord / Byte.SIZE;
    StoreFixture fixture = new StoreFixture(OPTIONS.withFilterBytes(budgetBytes));
    HistoryStore store = fixture.environment.openStore(directory);
    for (int position = 0; position < RECORD_COUNT; position += 500) {
      appendRecords(store, position, position + 500);
      fixture.runTasks();
      assertThat(fixture.environment.getStatistics().filterBytes()).isBetween(0L, budgetBytes);
    }
    try (HistoryView view = store.openView()) {
      for (int position = 0; position < RECORD_COUNT; position += 7) {
        assertThat(view.findPosition(STREAM, createRequestId(position))).isEqualTo(position);
      }
      int readCount = 0;
      for (int position = RECORD_COUNT; position < RECORD_COUNT + 1_000; position++) {
        assertThat(view.findPosition(STREAM, createRequestId(position))).isEqualTo(-1);
        long hash = ((RunView) view).hashRequestId(createRequestId(position));
        for (RunFile run : ((RunView) view).layout.runs.requests) {
          readCount += run.requestFilter.selectCandidates(new long[] {hash}, new int[1]);
        }
      }
      assertThat(readCount).isLessThan(maxReadCount);
    }
    checkAnnouncedLookups(store);
    store.close();
    fixture.runTasks();
    assertThat(fixture.environment.getStatistics().filterBytes()).isZero();
    assertThat(fixture.fatalErrors).isEmpty();
  }

  @Test
  void lookupsSurviveTheFreeingOfTheirLayers() throws Exception {
    StoreFixture fixture = new StoreFixture(OPTIONS.withFilterBytes(0));
    HistoryStore store = fixture.environment.openStore(directory);
    appendRecords(store, 0, RECORD_COUNT);
    fixture.runTasks();
    try (RunView view = (RunView) store.openView()) {
      RequestFilter filter = view.layout.runs.requests[0].requestFilter;
      CompletableFuture<?> reloads =
          CompletableFuture.runAsync(
              () -> {
                for (int round = 0; round < 200; round++) {
                  filter.loadLayers(2);
                  filter.freeLastLayer();
                  filter.freeLastLayer();
                }
              });
      for (int position = 0; !reloads.isDone(); position = (position + 1) % RECORD_COUNT) {
        assertThat(view.findPosition(STREAM, createRequestId(position))).isEqualTo(position);
      }
      reloads.get();
    }
  }

  /** Half of the request IDs are stored, and some appends end early, as after a refusal. */
  private static void checkAnnouncedLookups(HistoryStore store) {
    record Lookup(StreamKey stream, ByteString requestId, long expectedPosition) {}
    SplittableRandom random = new SplittableRandom(1);
    HistoryTransaction transaction = store.beginTransaction();
    List<Lookup> lookups = new ArrayList<>();
    for (int appendIndex = 0; appendIndex < 200; appendIndex++) {
      StreamKey stream = new StreamKey(STREAM.getStreamId());
      int recordCount = random.nextInt(1, 80);
      int lookupCount = random.nextInt(2 * recordCount);
      for (int index = 0; index < recordCount; index++) {
        int position = random.nextInt(2 * RECORD_COUNT);
        ByteString requestId = createRequestId(position);
        transaction.announceAppend(stream, requestId);
        if (index <= lookupCount) {
          lookups.add(new Lookup(stream, requestId, position < RECORD_COUNT ? position : -1));
        }
      }
    }
    for (Lookup lookup : lookups) {
      assertThat(transaction.findPosition(lookup.stream(), lookup.requestId()))
          .isEqualTo(lookup.expectedPosition());
    }
    transaction.commit(store.getAppliedIndex() + 1, ByteString.EMPTY);
  }

  private static void appendRecords(HistoryStore store, int startPosition, int endPosition) {
    long index = store.getAppliedIndex() + 1;
    HistoryTransaction transaction = store.beginTransaction();
    for (int position = startPosition; position < endPosition; position++) {
      transaction.appendRecord(
          STREAM,
          StreamRecord.newBuilder()
              .setPosition(position)
              .setLogIndex(index)
              .setRequestIdBytes(createRequestId(position))
              .build());
    }
    transaction.commit(index, ByteString.EMPTY);
  }

  private static ByteString createRequestId(int position) {
    return ByteString.copyFromUtf8("request-" + position);
  }
}
