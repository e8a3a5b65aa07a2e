package io.pinlog.core;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.BuildInfo;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.SplitOrigin;
import io.pinlog.core.history.HistoryStore;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.StateMachine;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A state machine whose log entries are serialized {@code RequestBatch} messages. The result of an
 * entry has one response per command, in order. A refused command is a failure response.
 *
 * <p>The methods declared here are thread-safe, and see an entry after {@link #finishBatch}.
 */
public interface GroupStateMachine extends StateMachine<List<Response>> {
  /**
   * Answers a query from a consistent view, concurrently with apply. Blocks on disk reads.
   *
   * @throws CorruptDataException which the caller must report to the replica
   */
  Response executeQuery(Request query);

  /** Returns the log index of the last change that the group's worker must read, or 0. */
  long getConfigurationIndex();

  /** Returns the size of the state on disk. Thread-safe. */
  long estimateStoredBytes();

  /** Returns the slots of the applied state. The metadata group has none. */
  default SlotRange getSlots() {
    return SlotRange.getDefaultInstance();
  }

  /** Returns the last split that narrowed the applied state, or an ancestor's state. */
  default Optional<SplitOrigin> findLastSplit() {
    return Optional.empty();
  }

  /** Returns why {@link #canSplit} is false, or nothing if it is true. */
  default Optional<String> findSplitRefusal(int childId) {
    return Optional.of("it is no partition");
  }

  /** Returns the SHA-256 of every release that the replica's node must hold. */
  Set<ByteString> getReferencedReleases();

  /**
   * Yields a view of the state at the next entry with {@code markerId}, which the caller closes.
   * Only the latest call's future completes, and no view is opened if it is already done.
   */
  CompletableFuture<HistoryView> openViewAtMarker(long markerId);

  /** Makes a new state machine act as another build, so that one process can simulate upgrades. */
  void setBuild(BuildInfo build);

  /**
   * Returns the level of the current or last command, which gates every new behavior. Only the
   * applying thread may call it.
   */
  int getFeatureLevel();

  /** Returns the application that owns a stream type, or an empty string. Thread-safe. */
  default String findApplication(String streamType) {
    return "";
  }

  /** Returns the applied revocations, or null while corruption hides them. Does not block. */
  @Nullable Set<String> findRevocationKeys();

  /** Only a partition has changes to watch. */
  default CommitWatches getWatches() {
    return new CommitWatches();
  }

  WriteHashes getWriteHashes();

  /** See {@link HistoryStore#rejectState}. */
  void rejectState();
}
