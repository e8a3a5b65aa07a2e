package io.pinlog.core;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.Table;

/**
 * A group's feature level: the highest in any log entry that it has applied. It is part of the
 * replicated state, so all replicas switch at the same log index, whatever their nodes' maps say.
 */
public final class StoredFeatureLevel {

  private static final ByteString KEY = ByteString.copyFromUtf8("feature-level");

  private StoredFeatureLevel() {}

  public static int readLevel(HistoryReader reader) {
    ByteString value = reader.getValue(Table.FEATURE_LEVEL, KEY);
    return value == null ? FeatureLevels.FIRST_LEVEL : Math.toIntExact(Keys.decodeLong(value, 0));
  }

  /** Raises the stored level to at least {@code entryLevel}, and returns it. */
  static int raiseLevel(HistoryTransaction transaction, int entryLevel) {
    int storedLevel = readLevel(transaction);
    if (entryLevel > storedLevel) {
      transaction.putValue(Table.FEATURE_LEVEL, KEY, Keys.encodeLong(entryLevel));
    }
    return Math.max(storedLevel, entryLevel);
  }
}
