package io.pinlog.local.load;

import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The clients' record of every request, by request number, in primitive arrays of about 30 bytes
 * per request. Outcomes are read only after all have completed.
 */
final class RequestLog {
  private static final int CHUNK_BITS = 16;
  private static final int CHUNK_SIZE = 1 << CHUNK_BITS;

  private static final class Chunk {
    final int[] streamIndexes = new int[CHUNK_SIZE];
    final boolean[] acknowledged = new boolean[CHUNK_SIZE];
    final boolean[] refused = new boolean[CHUNK_SIZE];
    final long[] positions = new long[CHUNK_SIZE];
    final long[] epochs = new long[CHUNK_SIZE];
    final long[] digestPrefixes = new long[CHUNK_SIZE];
  }

  private final AtomicReferenceArray<Chunk> chunks =
      new AtomicReferenceArray<>(1 << (Integer.SIZE - 1 - CHUNK_BITS));
  private int requestCount;

  synchronized int addRequest(int streamIndex) {
    int requestNumber = requestCount;
    requestCount = Math.incrementExact(requestCount);
    if (requestNumber % CHUNK_SIZE == 0) {
      chunks.set(requestNumber >>> CHUNK_BITS, new Chunk());
    }
    getChunk(requestNumber).streamIndexes[requestNumber % CHUNK_SIZE] = streamIndex;
    return requestNumber;
  }

  void setAcknowledgement(int requestNumber, Acknowledgement acknowledgement) {
    Chunk chunk = getChunk(requestNumber);
    int offset = requestNumber % CHUNK_SIZE;
    chunk.acknowledged[offset] = true;
    chunk.positions[offset] = acknowledgement.position();
    chunk.epochs[offset] = acknowledgement.epoch();
    chunk.digestPrefixes[offset] = acknowledgement.digestPrefix();
  }

  void setRefused(int requestNumber) {
    getChunk(requestNumber).refused[requestNumber % CHUNK_SIZE] = true;
  }

  boolean isRefused(int requestNumber) {
    return getChunk(requestNumber).refused[requestNumber % CHUNK_SIZE];
  }

  synchronized int getRequestCount() {
    return requestCount;
  }

  int getStreamIndex(int requestNumber) {
    return getChunk(requestNumber).streamIndexes[requestNumber % CHUNK_SIZE];
  }

  @Nullable Acknowledgement findAcknowledgement(int requestNumber) {
    Chunk chunk = getChunk(requestNumber);
    int offset = requestNumber % CHUNK_SIZE;
    return chunk.acknowledged[offset]
        ? new Acknowledgement(
            chunk.positions[offset], chunk.epochs[offset], chunk.digestPrefixes[offset])
        : null;
  }

  private Chunk getChunk(int requestNumber) {
    return chunks.get(requestNumber >>> CHUNK_BITS);
  }
}
