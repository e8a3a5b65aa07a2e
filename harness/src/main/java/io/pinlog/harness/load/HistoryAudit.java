package io.pinlog.harness.load;

import com.google.common.primitives.Ints;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.harness.load.Violations.Kind;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares every stored record of a workload with what its clients sent and were told. */
public final class HistoryAudit {
  private static final int READER_COUNT = 256;

  /** Reads a stream's records in order. May block. */
  @FunctionalInterface
  public interface HistoryReader {
    /** Returns no records if the stream does not exist. */
    Iterator<StreamRecord> readHistory(String streamId);
  }

  private final Workload workload;
  private final RequestLog requestLog;
  private final Violations violations;
  // Each element is written only by the thread that audits the request's stream.
  private final boolean[] stored;

  HistoryAudit(Workload workload, RequestLog requestLog, Violations violations) {
    this.workload = workload;
    this.requestLog = requestLog;
    this.violations = violations;
    this.stored = new boolean[requestLog.getRequestCount()];
  }

  /** Returns the count of acknowledged writes. */
  long auditStreams(HistoryReader reader) {
    AtomicInteger nextStreamIndex = new AtomicInteger();
    Runnable auditor =
        () -> {
          int streamIndex;
          while ((streamIndex = nextStreamIndex.getAndIncrement()) < workload.getStreamCount()) {
            auditStream(reader, streamIndex);
          }
        };
    Stream.generate(() -> CompletableFuture.runAsync(auditor, Thread::startVirtualThread))
        .limit(READER_COUNT)
        .toList()
        .forEach(CompletableFuture::join);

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

  private void auditStream(HistoryReader reader, int streamIndex) {
    String streamId = workload.getStreamId(streamIndex);
    Workload.StreamChecker checker = workload.createChecker(streamId, violations);
    StreamRecord previous = null;
    long position = 0;
    for (Iterator<StreamRecord> records = reader.readHistory(streamId);
        records.hasNext();
        position++) {
      StreamRecord record = records.next();
      checkOrder(streamIndex, position, previous, record);
      previous = record;
      Integer requestNumber = Ints.tryParse(record.getRequestId());
      if (requestNumber == null
          || requestNumber < 0
          || requestNumber >= stored.length
          || requestLog.getStreamIndex(requestNumber) != streamIndex) {
        report(
            Kind.WRONG_RECORD,
            streamIndex,
            position,
            "no client sent request " + record.getRequestId());
      } else {
        checkRequest(streamIndex, record, requestNumber);
        checker.checkRecord(record, requestNumber);
      }
    }
    checker.checkEnd(position);
  }

  private void checkOrder(
      int streamIndex, long position, @Nullable StreamRecord previous, StreamRecord record) {
    if (record.getPosition() != position) {
      report(Kind.WRONG_RECORD, streamIndex, position, "found position " + record.getPosition());
    }
    if (previous == null) {
      return;
    }
    if (record.getEpoch() < previous.getEpoch()) {
      report(
          Kind.FENCING,
          streamIndex,
          position,
          "epoch " + record.getEpoch() + " follows epoch " + previous.getEpoch());
    } else if (record.getEpoch() == previous.getEpoch()
        && !record.getRelease().equals(previous.getRelease())) {
      report(
          Kind.FENCING, streamIndex, position, "two releases wrote in epoch " + record.getEpoch());
    }
  }

  private void checkRequest(int streamIndex, StreamRecord record, int requestNumber) {
    long position = record.getPosition();
    if (stored[requestNumber]) {
      report(
          Kind.DUPLICATED, streamIndex, position, "request " + requestNumber + " is stored again");
      return;
    }
    stored[requestNumber] = true;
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
