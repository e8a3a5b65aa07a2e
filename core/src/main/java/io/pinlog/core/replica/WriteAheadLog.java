package io.pinlog.core.replica;

import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Entry;
import io.pinlog.raft.HardState;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The log shared by all groups of a node.
 *
 * <p>All methods are called on the host's event loop and must not block. Futures may complete on
 * any thread. Writes are buffered until {@link #syncWrites}, and become durable in call order:
 * recovery yields the state after some prefix of the calls that includes every completed sync.
 */
public interface WriteAheadLog {
  /**
   * Returns the groups found at open, by group ID. Called once.
   *
   * <p>After corruption, a group may have any earlier state, never a log with a gap, or be missing.
   * The restart rule treats that like an old disk.
   */
  Map<Integer, RecoveredGroup> getRecoveredGroups();

  /** Returns whether recovery discarded anything other than a torn, unsynced tail. */
  boolean isCorruptionDetected();

  /**
   * Discards all of the group's entries and keeps its hard state. The next entry follows {@code
   * checkpoint}. Creates an unknown group, with {@link HardState#INITIAL}.
   */
  void resetLog(int groupId, Checkpoint checkpoint);

  void saveHardState(int groupId, HardState hardState);

  /**
   * Appends consecutive entries. If the first index is already in the log, that entry and all later
   * ones are discarded first. This is the only form of suffix truncation.
   */
  void appendEntries(int groupId, List<Entry> entries);

  /** Discards the entries up to and including {@code checkpoint.index()}, which is in the log. */
  void compactLog(int groupId, Checkpoint checkpoint);

  /** Discards the group's entries, checkpoint and hard state. The ID may be created again. */
  void deleteGroup(int groupId);

  /**
   * Makes all earlier writes durable with one fsync. The host has at most one sync in progress and
   * keeps writing meanwhile. A failure stops the node.
   */
  CompletableFuture<@Nullable Void> syncWrites();

  /**
   * Reads synced entries from {@code firstIndex} up to at most {@code lastIndex}, stopping once
   * {@code maxBytes} is reached, but reading at least one. Yields an empty list if {@code
   * firstIndex} was discarded meanwhile. Fails with {@link CorruptDataException} on a checksum
   * mismatch.
   */
  CompletableFuture<List<Entry>> readEntries(
      int groupId, long firstIndex, long lastIndex, int maxBytes);

  /**
   * Returns, by group ID, the index up to which each group must compact so that the log can delete
   * the segments beyond its retention size. Empty while the log is within that size. The host polls
   * this about once a second, flushes those state machines and then calls {@link #compactLog}.
   *
   * @param peerIndexes by group ID, the lowest index at which a peer's log ends. The entries after
   *     it are kept beyond the retention size, up to a limit.
   */
  Map<Integer, Long> getCompactionTargets(Map<Integer, Long> peerIndexes);
}
