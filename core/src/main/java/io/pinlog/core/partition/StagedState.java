package io.pinlog.core.partition;

import io.pinlog.core.history.HistoryStore;
import java.util.function.Consumer;

/** The state that a restore has built from a backup, beside one replica's own. */
public interface StagedState {
  /** Passes the store of the complete state to {@code consumer}, or returns false without one. */
  boolean useStore(String backupId, Consumer<HistoryStore> consumer);
}
