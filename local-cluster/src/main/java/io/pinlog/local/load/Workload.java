package io.pinlog.local.load;

import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecord;
import java.util.concurrent.CompletableFuture;

/** The streams and writes of a load. Implementations are thread-safe. */
public interface Workload {
  int getStreamCount();

  String getStreamId(int streamIndex);

  /** A pure function, so that the audit can compare stored bytes without keeping them. */
  Payload createPayload(long requestNumber);

  /** Returns the stream of a loop's next write, for which the generator drew {@code drawnIndex}. */
  default int selectStream(int drawnIndex) {
    return drawnIndex;
  }

  /** Returns whether the stream can take a write now. If so, exactly one write follows. */
  default boolean tryReserveStream(int streamIndex) {
    return true;
  }

  CompletableFuture<Acknowledgement> sendWrite(int streamIndex, String requestId, Payload payload);

  /** Returns the checks of one stream that go beyond those of {@link HistoryAudit}. */
  StreamChecker createChecker(String streamId, Violations violations);

  /** Receives one stream's records in order. May block. */
  interface StreamChecker {
    void checkRecord(StreamRecord record, long requestNumber);

    /** Returns whether {@code record}, which no client sent, finishes a pending timer or effect. */
    default boolean acceptTaskRecord(StreamRecord record) {
      return false;
    }

    default void checkEnd(long recordCount) {}
  }
}
