package io.pinlog.client;

import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.StreamChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Reads one stream's records as they are appended, each once and in order. The stream need not
 * exist yet. Not thread-safe, and its methods block.
 */
public final class StreamFollower {
  /** Limits the requests to a node of release 0.3.0, which does not wait. */
  private static final long MIN_EMPTY_READ_MS = 100;

  private static final long MAX_READ_WAIT_MS = 5_000;

  private final StoreClient store;
  private final String streamId;
  private long nextPosition;
  private boolean upcast;

  private StreamFollower(RequestExecutor executor, String streamId) {
    StreamIds.validateStreamId(streamId);
    store = new StoreClient(executor);
    this.streamId = streamId;
    nextPosition = Futures.await(store.loadHead(streamId)).getHead().getNextPosition();
  }

  /** Starts with the first record that is appended from now on. */
  public static StreamFollower openAtLatest(RequestExecutor executor, String streamId) {
    return new StreamFollower(executor, streamId);
  }

  /** Starts at {@code position}, which must not exceed the stream's record count. */
  public static StreamFollower open(RequestExecutor executor, String streamId, long position) {
    StreamFollower follower = new StreamFollower(executor, streamId);
    long recordCount = follower.nextPosition;
    follower.nextPosition = position;
    follower.checkPosition(recordCount);
    return follower;
  }

  /** Adds to each change its input in the current shape. */
  public void setUpcast(boolean upcast) {
    this.upcast = upcast;
  }

  /** Returns the position at which to {@link #open} a follower that continues this one. */
  public long getNextPosition() {
    return nextPosition;
  }

  /**
   * Returns the next records, or an empty list if none arrive within {@code timeout}. After a
   * retryable {@link PinlogException}, polling again continues without loss.
   */
  public List<StreamChange> pollChanges(Duration timeout) throws InterruptedException {
    long startNanos = System.nanoTime();
    long timeoutMs = TimeUnit.MILLISECONDS.convert(timeout);
    for (long elapsedMs = 0; ; ) {
      List<StreamChange> changes = readChanges(Math.min(timeoutMs - elapsedMs, MAX_READ_WAIT_MS));
      if (!changes.isEmpty()) {
        nextPosition += changes.size();
        return changes;
      }
      Thread.sleep(
          Math.max(
              0, Math.min(elapsedMs + MIN_EMPTY_READ_MS, timeoutMs) - getElapsedMs(startNanos)));
      elapsedMs = getElapsedMs(startNanos);
      if (elapsedMs >= timeoutMs) {
        return changes;
      }
    }
  }

  private List<StreamChange> readChanges(long waitMs) {
    ReadStreamRequest.Builder request =
        ReadStreamRequest.newBuilder().setStreamId(streamId).setFromPosition(nextPosition);
    ReadStreamResponse page =
        readPage(
            request
                .clone()
                .setIsFollowing(true)
                .setWaitMs((int) waitMs)
                .setMaxRecordCount(upcast ? 1 : 0));
    checkPosition(page.getHead().getNextPosition());
    if (upcast && page.getRecordsCount() > 0) {
      page = readPage(request.setUpcast(true));
    }
    List<StreamChange> changes = new ArrayList<>();
    for (int index = 0; index < page.getRecordsCount(); index++) {
      StreamChange.Builder change =
          StreamChange.newBuilder().setStreamId(streamId).setRecord(page.getRecords(index));
      changes.add((upcast ? change.setUpcast(page.getUpcast(index)) : change).build());
    }
    return changes;
  }

  private ReadStreamResponse readPage(ReadStreamRequest.Builder request) {
    try {
      return Futures.await(store.readStream(request.build()));
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.NOT_FOUND || request.getUpcast()) {
        throw e;
      }
      return ReadStreamResponse.getDefaultInstance();
    }
  }

  /** A follower that is ahead has seen records that a restore lost. */
  private void checkPosition(long recordCount) {
    if (nextPosition < 0 || nextPosition > recordCount) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Stream %s: expected a position from 0 to its record count %d, found %d"
              .formatted(streamId, recordCount, nextPosition));
    }
  }

  private static long getElapsedMs(long startNanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}
