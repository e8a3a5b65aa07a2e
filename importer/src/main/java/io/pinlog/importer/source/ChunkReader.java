package io.pinlog.importer.source;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.TransactionSnapshot;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Reads key ranges across all mapped tables. Not thread-safe. */
public interface ChunkReader extends AutoCloseable {
  /** {@code image} is a JSON object. */
  record Row(String table, ByteString image) {}

  /** One read of a key range. */
  record Chunk(TransactionSnapshot snapshot, long timeMs) {}

  /**
   * Passes each row and its key to {@code rowConsumer}, table by table. Nothing bounds their
   * number. Returns empty, and passes no row, while a transaction with an ID at or below {@code
   * floor} is still running. No crash of the source invalidates the snapshot of a returned chunk.
   */
  default Optional<Chunk> readChunk(int chunk, long floor, BiConsumer<String, Row> rowConsumer) {
    Optional<Chunk> result = readUnflushedChunk(chunk, floor, rowConsumer);
    if (result.isPresent()) {
      flushSourceLog();
    }
    return result;
  }

  /**
   * The first step of {@link #readChunk}. The snapshot can contain rollbacks and asynchronous
   * commits that a crash would lose, after which the source reuses their transaction IDs.
   */
  Optional<Chunk> readUnflushedChunk(int chunk, long floor, BiConsumer<String, Row> rowConsumer);

  /** Makes the last snapshot durable. Throws if the source has restarted since it was taken. */
  void flushSourceLog();

  int findChunk(String key);

  @Override
  void close();
}
