package io.pinlog.client;

import io.pinlog.api.SerializedRecords;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.StreamRecord;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Iterates over a stream's records. Positions are consecutive and each page has the stream's head,
 * so the pages after the first are read concurrently.
 */
final class RecordIterator implements Iterator<StreamRecord> {
  static final int MAX_PENDING_COUNT = 4;
  private static final int PAGE_RECORD_COUNT = 1000;

  /** {@code endPosition} is exclusive. A page at its size limit ends before it. */
  private record PendingPage(long endPosition, CompletableFuture<ReadStreamResponse> response) {}

  private final Function<ReadStreamRequest, CompletableFuture<ReadStreamResponse>> reader;
  private final String streamId;

  /** Covers consecutive ranges of positions, up to {@code requestedEndPosition}. */
  private final Deque<PendingPage> pendingPages = new ArrayDeque<>();

  private Iterator<StreamRecord> records = Collections.emptyIterator();
  private long requestedEndPosition;
  private long knownEndPosition;

  RecordIterator(
      Function<ReadStreamRequest, CompletableFuture<ReadStreamResponse>> reader,
      String streamId,
      long fromPosition) {
    this.reader = reader;
    this.streamId = streamId;
    // An empty range selects the default page size.
    pendingPages.add(requestPage(fromPosition, fromPosition));
  }

  @Override
  public boolean hasNext() {
    while (!records.hasNext() && !pendingPages.isEmpty()) {
      requestPages(MAX_PENDING_COUNT);
      // A failed page stays in the queue, so that another call cannot skip its records.
      ReadStreamResponse page = Futures.await(pendingPages.getFirst().response());
      long endPosition = pendingPages.removeFirst().endPosition();
      records = SerializedRecords.parseRecords(streamId, page).iterator();
      if (!page.hasNext()) {
        pendingPages.clear();
        break;
      }
      if (page.getNext() < endPosition) {
        pendingPages.addFirst(requestPage(page.getNext(), endPosition));
      }
      requestedEndPosition = Math.max(requestedEndPosition, page.getNext());
      knownEndPosition = Math.max(page.getHead().getNextPosition(), page.getNext() + 1);
      // A caller that stops within the first page wastes only one more.
      requestPages(1);
    }
    return records.hasNext();
  }

  @Override
  public StreamRecord next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return records.next();
  }

  private void requestPages(int pendingCount) {
    while (pendingPages.size() < pendingCount && requestedEndPosition < knownEndPosition) {
      pendingPages.add(requestPage(requestedEndPosition, requestedEndPosition + PAGE_RECORD_COUNT));
      requestedEndPosition += PAGE_RECORD_COUNT;
    }
  }

  private PendingPage requestPage(long fromPosition, long endPosition) {
    return new PendingPage(
        endPosition,
        reader.apply(
            ReadStreamRequest.newBuilder()
                .setStreamId(streamId)
                .setSerialized(true)
                .setFromPosition(fromPosition)
                .setMaxRecordCount(Math.toIntExact(endPosition - fromPosition))
                .build()));
  }
}
