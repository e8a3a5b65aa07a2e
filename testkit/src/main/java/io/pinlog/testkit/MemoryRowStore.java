package io.pinlog.testkit;

import com.google.protobuf.ByteString;
import io.pinlog.engine.RowStore;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rows of a keyed projection in a {@link WorkflowTester}. */
record MemoryRowStore(Map<String, ByteString> rows) implements RowStore {
  @Override
  public @Nullable ByteString getRow(String key) {
    return rows.get(key);
  }

  @Override
  public void putRow(String key, ByteString json) {
    rows.put(key, json);
  }

  @Override
  public void deleteRow(String key) {
    rows.remove(key);
  }
}
