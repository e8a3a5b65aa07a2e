package io.pinlog.local.load;

import com.google.common.base.Supplier;
import com.google.common.base.Suppliers;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.local.load.Violations.Kind;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares every stored record of a workload with what its clients sent and were told. */
public final class HistoryAudit {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryAudit.class);
  private static final int MIN_READER_COUNT = 256;
  private static final int MAX_READER_COUNT = 8_192;
  private static final int SHARD_COUNT = 3;
  private static final int MAX_PENDING_PAGE_COUNT = 16;

  /** Reads a stream's records in order. May block. */
  @FunctionalInterface
  public interface HistoryReader {
    /** Returns no records if the stream does not exist. */
    Iterator<StreamRecord> readHistory(String streamId);
  }

  /** Reads all streams at once, which is much faster than reading each. May block. */
  @FunctionalInterface
  public interface ChangeScanner {
    /** Passes every record of the workload to {@code pageConsumer}, each stream's in order. */
    void scanChanges(Consumer<List<StreamChange>> pageConsumer);
  }

  private final Workload workload;
  private final RequestLog requestLog;
  private final Violations violations;
  // Each element is written only by the thread that audits the request's stream.
  private final boolean[] stored;
  private final Map<ByteString, ByteString> releases = new ConcurrentHashMap<>();

  HistoryAudit(Workload workload, RequestLog requestLog, Violations violations) {
    this.workload = workload;
    this.requestLog = requestLog;
    this.violations = violations;
    this.stored = new boolean[requestLog.getRequestCount()];
  }

  /** Returns the count of acknowledged writes. */
  long auditStreams(HistoryReader reader) {
    forEachStream(
        streamIndex -> {
          StreamAudit audit = new StreamAudit(streamIndex);
          reader
              .readHistory(workload.getStreamId(streamIndex))
              .forEachRemaining(audit::checkRecord);
          audit.checkEnd();
        });
    return checkAcknowledgements();
  }

  /** Returns the count of acknowledged writes. */
  long auditChanges(ChangeScanner scanner) {
    StreamAudit[] audits = new StreamAudit[workload.getStreamCount()];
    Arrays.parallelSetAll(audits, StreamAudit::new);
    // Only records without a client's request need this index.
    Supplier<StreamIdIndex> streamIdIndex =
        Suppliers.memoize(() -> new StreamIdIndex(workload, audits.length));
    List<ExecutorService> shards =
        Stream.generate(Executors::newSingleThreadExecutor).limit(SHARD_COUNT).toList();
    Queue<CompletableFuture<?>> pendingChecks = new ArrayDeque<>();
    ProgressLog scanProgress = new ProgressLog(LOG, "Scanned {} records");
    try {
      scanner.scanChanges(
          page -> {
            scanProgress.addCount(page.size());
            for (int index = 0; index < SHARD_COUNT; index++) {
              int shardIndex = index;
              pendingChecks.add(
                  CompletableFuture.runAsync(
                      () -> checkShard(page, shardIndex, audits, streamIdIndex),
                      shards.get(shardIndex)));
            }
            while (pendingChecks.size() > MAX_PENDING_PAGE_COUNT * SHARD_COUNT) {
              pendingChecks.remove().join();
            }
          });
      pendingChecks.forEach(CompletableFuture::join);
    } finally {
      shards.forEach(ExecutorService::close);
    }
    forEachStream(streamIndex -> audits[streamIndex].checkEnd());
    return checkAcknowledgements();
  }

  private void checkShard(
      List<StreamChange> page,
      int shardIndex,
      StreamAudit[] audits,
      Supplier<StreamIdIndex> streamIdIndex) {
    for (StreamChange change : page) {
      String streamId = change.getStreamId();
      if (Math.floorMod(streamId.hashCode(), SHARD_COUNT) != shardIndex) {
        continue;
      }
      int requestNumber = findRequestNumber(change.getRecord());
      int streamIndex =
          requestNumber >= 0
              ? requestLog.getStreamIndex(requestNumber)
              : streamIdIndex.get().findStreamIndex(streamId);
      if (streamIndex >= 0 && workload.getStreamId(streamIndex).equals(streamId)) {
        audits[streamIndex].checkRecord(change.getRecord());
      } else {
        reportUnknownRequest(streamId, change.getRecord());
      }
    }
  }

  /** Returns how many of {@code streamCount} streams an audit reads at once. */
  public static int computeReaderCount(int streamCount) {
    return Math.clamp(streamCount / 128, MIN_READER_COUNT, MAX_READER_COUNT);
  }

  private void forEachStream(IntConsumer action) {
    AtomicInteger nextStreamIndex = new AtomicInteger();
    ProgressLog progress =
        new ProgressLog(LOG, "Checked {} of " + workload.getStreamCount() + " streams");
    Runnable auditor =
        () -> {
          int streamIndex;
          while ((streamIndex = nextStreamIndex.getAndIncrement()) < workload.getStreamCount()) {
            action.accept(streamIndex);
            progress.addCount(1);
          }
        };
    Stream.generate(() -> CompletableFuture.runAsync(auditor, Thread::startVirtualThread))
        .limit(computeReaderCount(workload.getStreamCount()))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private long checkAcknowledgements() {
    long acknowledgedCount = 0;
    for (int requestNumber = 0; requestNumber < stored.length; requestNumber++) {
      Acknowledgement acknowledgement = requestLog.findAcknowledgement(requestNumber);
      if (acknowledgement != null) {
        acknowledgedCount++;
        if (!stored[requestNumber]) {
          report(
              Kind.LOST,
              requestLog.getStreamIndex(requestNumber),
              acknowledgement.position(),
              "request " + requestNumber + " is not stored");
        }
      }
    }
    return acknowledgedCount;
  }

  /** Receives one stream's records in order. */
  private final class StreamAudit {
    private final int streamIndex;
    private final Workload.StreamChecker checker;
    private long position;
    private long previousEpoch = -1;
    private ByteString previousRelease = ByteString.EMPTY;

    StreamAudit(int streamIndex) {
      this.streamIndex = streamIndex;
      this.checker = workload.createChecker(workload.getStreamId(streamIndex), violations);
    }

    void checkRecord(StreamRecord record) {
      checkOrder(record);
      int requestNumber = findRequestNumber(record);
      if (requestNumber >= 0 && requestLog.getStreamIndex(requestNumber) == streamIndex) {
        checkRequest(streamIndex, record, requestNumber);
        checker.checkRecord(record, requestNumber);
      } else if (!checker.acceptTaskRecord(record)) {
        reportUnknownRequest(workload.getStreamId(streamIndex), record);
      }
      position++;
    }

    void checkEnd() {
      checker.checkEnd(position);
    }

    private void checkOrder(StreamRecord record) {
      if (record.getPosition() != position) {
        report(Kind.WRONG_RECORD, streamIndex, position, "found position " + record.getPosition());
      }
      long epoch = record.getEpoch();
      if (epoch < previousEpoch) {
        report(
            Kind.FENCING,
            streamIndex,
            position,
            "epoch " + epoch + " follows epoch " + previousEpoch);
      }
      if (!record.getRelease().equals(previousRelease)) {
        if (epoch == previousEpoch) {
          report(Kind.FENCING, streamIndex, position, "two releases wrote in epoch " + epoch);
        }
        previousRelease = internRelease(record.getRelease());
      }
      previousEpoch = epoch;
    }
  }

  /** Returns a copy that all streams share, and that does not retain the record's page. */
  private ByteString internRelease(ByteString release) {
    return releases.computeIfAbsent(
        ByteString.copyFrom(release.asReadOnlyByteBuffer()), copy -> copy);
  }

  /** Returns a negative number if no client sent the record's request ID. */
  private int findRequestNumber(StreamRecord record) {
    Integer requestNumber = Ints.tryParse(record.getRequestId());
    return requestNumber == null || requestNumber >= stored.length ? -1 : requestNumber;
  }

  private void reportUnknownRequest(String streamId, StreamRecord record) {
    violations.addViolation(
        Kind.WRONG_RECORD,
        "Stream %s, position %d: no client sent request %s"
            .formatted(streamId, record.getPosition(), record.getRequestId()));
  }

  private void checkRequest(int streamIndex, StreamRecord record, int requestNumber) {
    long position = record.getPosition();
    if (stored[requestNumber]) {
      report(
          Kind.DUPLICATED, streamIndex, position, "request " + requestNumber + " is stored again");
      return;
    }
    stored[requestNumber] = true;
    if (requestLog.isRefused(requestNumber)) {
      report(
          Kind.WRONG_RECORD,
          streamIndex,
          position,
          "refused request " + requestNumber + " is stored");
    }
    if (!record.getPayload().equals(workload.createPayload(requestNumber))) {
      report(
          Kind.WRONG_RECORD,
          streamIndex,
          position,
          "the payload differs from request " + requestNumber);
    }
    Acknowledgement expected = requestLog.findAcknowledgement(requestNumber);
    Acknowledgement found = new Acknowledgement(position, record.getEpoch(), record.getDigest());
    if (expected != null && !expected.equals(found)) {
      report(Kind.WRONG_RECORD, streamIndex, position, "expected " + expected + ", found " + found);
    }
  }

  private void report(Kind kind, int streamIndex, long position, String problem) {
    violations.addViolation(
        kind,
        "Stream %s, position %d: %s"
            .formatted(workload.getStreamId(streamIndex), position, problem));
  }
}
