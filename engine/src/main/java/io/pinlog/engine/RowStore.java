package io.pinlog.engine;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/** One partition's rows of a projection, as JSON. */
public interface RowStore {
  @Nullable ByteString getRow(String key);

  void putRow(String key, ByteString json);

  void deleteRow(String key);
}
