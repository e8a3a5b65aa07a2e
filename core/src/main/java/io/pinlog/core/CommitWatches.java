package io.pinlog.core;

import io.pinlog.core.history.StreamKey;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Ends the waits of queries when a replica applies a change. It is local to the replica, and only a
 * hint. A query that passes a read barrier after its registration sees every earlier change, and
 * one that passes it after the wakeup sees the change that caused it. Thread-safe.
 */
@SuppressWarnings("UndefinedEquals") // A CompletableFuture equals only itself.
public final class CommitWatches {
  /** Stands for the streams of every type. */
  public static final String ALL_TYPES_KEY = "";

  /** Stands for any log entry, and for the end of the replica's leadership. */
  public static final String ANY_ENTRY_KEY = "/";

  /** Each value is accessed only in the map's atomic methods, or after its removal. */
  private final Map<String, Set<CompletableFuture<Boolean>>> wakeups = new ConcurrentHashMap<>();

  /** No stream ID or stream type starts with a slash. */
  public static String createGroupKey(String consumerGroup) {
    return "/" + consumerGroup;
  }

  /**
   * Returns a future that yields true, on the applying thread, at the next change of any of {@code
   * keys}: stream IDs, stream types and group keys. The caller must complete it otherwise.
   */
  public CompletableFuture<Boolean> watchKeys(List<String> keys) {
    CompletableFuture<Boolean> wakeup = new CompletableFuture<>();
    for (String key : keys) {
      wakeups.compute(
          key,
          (_, known) -> {
            Set<CompletableFuture<Boolean>> waits = known == null ? new HashSet<>() : known;
            waits.add(wakeup);
            return waits;
          });
    }
    var _ = wakeup.whenComplete((_, _) -> keys.forEach(key -> removeWakeup(key, wakeup)));
    return wakeup;
  }

  public void notifyAppend(StreamKey stream) {
    if (!wakeups.isEmpty()) {
      notifyKey(stream.getStreamId());
      notifyKey(stream.getStreamType());
      notifyKey(ALL_TYPES_KEY);
    }
  }

  public void notifyKey(String key) {
    Set<CompletableFuture<Boolean>> waits = wakeups.remove(key);
    if (waits != null) {
      waits.forEach(wakeup -> wakeup.complete(true));
    }
  }

  private void removeWakeup(String key, CompletableFuture<Boolean> wakeup) {
    wakeups.computeIfPresent(
        key, (_, waits) -> waits.remove(wakeup) && waits.isEmpty() ? null : waits);
  }
}
