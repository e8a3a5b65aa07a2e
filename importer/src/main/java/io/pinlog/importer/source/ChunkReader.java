package io.pinlog.importer.source;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.TransactionSnapshot;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Reads key ranges across all mapped tables. Not thread-safe. */
public interface ChunkReader extends AutoCloseable {
  /** {@code image} is a JSON object. */
  record Row(String table, ByteString image) {}

  /** The rows of a key range as of one snapshot. Each key's rows are grouped by table. */
  record Chunk(TransactionSnapshot snapshot, long timeMs, Map<String, List<Row>> rowsByKey) {}

  /** Returns empty while a transaction with an ID at or below {@code floor} is still running. */
  Optional<Chunk> readChunk(int chunk, long floor);

  int findChunk(String key);

  @Override
  void close();
}
