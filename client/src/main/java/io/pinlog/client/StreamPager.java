package io.pinlog.client;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.ListStreamsResponse;
import io.pinlog.api.v1.SlotRange;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Lists streams across partitions. A cursor is a version, a partition's first slot and its own
 * cursor.
 */
public final class StreamPager {
  private static final int MAX_LIST_BYTES = 1 << 20;

  /** Bounds the time of a list call whose filter matches few streams. */
  private static final int MAX_READS_PER_LIST = 64;

  private static final byte CURSOR_VERSION = 1;
  private static final int CURSOR_HEADER_BYTES = 3;

  private final RequestExecutor executor;
  private final Function<CompletableFuture<ListStreamsResponse>, ListStreamsResponse> awaiter;

  /** {@code awaiter} blocks until a partition has responded. */
  public StreamPager(
      RequestExecutor executor,
      Function<CompletableFuture<ListStreamsResponse>, ListStreamsResponse> awaiter) {
    this.executor = executor;
    this.awaiter = awaiter;
  }

  /** Returns at most {@code limit} heads. Only an empty cursor means that no more follow. */
  public ListStreamsResponse readPage(ListStreamsRequest request, int limit) {
    SlotRange slots = request.hasSlots() ? request.getSlots() : Slots.ALL;
    ByteString cursor = request.getCursor();
    int firstSlot = cursor.isEmpty() ? slots.getStart() : readCursorSlot(cursor);
    cursor = cursor.substring(cursor.isEmpty() ? 0 : CURSOR_HEADER_BYTES);
    ListStreamsResponse.Builder result = ListStreamsResponse.newBuilder();
    int readCount = 0;
    int byteCount = 0;
    StreamLister lister =
        new StreamLister(executor, Slots.createRange(firstSlot, slots.getEnd()), cursor);
    while (lister.hasNextPage()) {
      int remainingCount = limit - result.getHeadsCount();
      if (remainingCount <= 0 || byteCount >= MAX_LIST_BYTES || ++readCount > MAX_READS_PER_LIST) {
        return result.setCursor(createCursor(lister.getNextSlot(), lister.getCursor())).build();
      }
      ListStreamsResponse page =
          awaiter.apply(
              lister.readNextPage(request.toBuilder().setMaxStreamCount(remainingCount).build()));
      result.addAllHeads(page.getHeadsList());
      byteCount += page.getSerializedSize();
    }
    return result.build();
  }

  private static ByteString createCursor(int slot, ByteString partitionCursor) {
    ByteBuffer header =
        ByteBuffer.allocate(CURSOR_HEADER_BYTES).put(CURSOR_VERSION).putChar((char) slot);
    return ByteString.copyFrom(header.flip()).concat(partitionCursor);
  }

  private static int readCursorSlot(ByteString cursor) {
    ByteBuffer header = cursor.asReadOnlyByteBuffer().slice();
    if (cursor.size() < CURSOR_HEADER_BYTES
        || header.get(0) != CURSOR_VERSION
        || header.getChar(1) >= Slots.COUNT) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "Expected the cursor of an earlier page of streams");
    }
    return header.getChar(1);
  }
}
