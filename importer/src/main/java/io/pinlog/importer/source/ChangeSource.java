package io.pinlog.importer.source;

import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.api.v1.SourceDescription;
import java.util.List;
import java.util.function.Consumer;

/**
 * A legacy system's existing rows, ordered changes and write fence.
 *
 * <p>Methods block and may be called from different threads. They throw {@code PinlogException}:
 * {@code UNAVAILABLE} if a retry can succeed, {@code IMPORT_GAP} if changes are missing.
 */
public interface ChangeSource extends AutoCloseable {
  /** Inspects the source without changing it. */
  CheckReport checkPreconditions(SourceSetup setup);

  /**
   * Passes the stream ID of each row that a new import would store, possibly several times, without
   * changing the source.
   */
  default void scanStreamIds(SourceSetup setup, Consumer<String> consumer) {}

  /** Makes the source retain its changes from now on. Safe to repeat after a crash. */
  SourceDescription prepareImport(SourceSetup setup);

  /**
   * Throws if the source has lost anything that {@code progress} or {@code buckets} reflect. An
   * importer calls this after {@link #requireIntactSource} and before it stores anything.
   */
  default void resumeImport(
      ImportDefinition definition, ImportProgress progress, List<BucketState> buckets) {}

  /**
   * Delivers every transaction at or above {@code checkpoint}, until the listener is finished or
   * the source is closed. The same transaction always yields the same records.
   */
  void readFeed(ImportDefinition definition, long checkpoint, FeedListener listener)
      throws InterruptedException;

  /** Precedes {@link #readFeed}. */
  default void setFeedTarget(FeedTarget target) {}

  /** Allows the source to discard the changes below {@code checkpoint}, which must be stored. */
  void acknowledgeCheckpoint(long checkpoint);

  /** Returns a value that differs if the feed just below {@code checkpoint} was rewritten. */
  int computeCheckpointChecksum(long checkpoint);

  /** Throws if the source was altered in a way that its feed does not show. */
  void requireIntactSource(ImportDefinition definition, ImportProgress progress);

  /**
   * Makes an idle feed advance. Returns an offset above that of every transaction committed so far.
   */
  long emitHeartbeat();

  /** Returns a value that changes whenever the source restarts or recovers from a crash. */
  default String readIncarnation() {
    return "";
  }

  /**
   * Returns an empty text unless DDL may have rewritten values without a trace in the feed. It then
   * names the tables, and changes with each further rewrite.
   */
  default String readRewriteVersion(SourceDescription description) {
    return "";
  }

  /** Returns the size of the log that the source keeps only for this import. */
  long getRetainedBytes();

  String formatOffset(long offset);

  /** Must not be called if the description has no chunks. */
  ChunkReader openChunkReader(ImportDefinition definition);

  Fence getFence();

  /**
   * Throws {@code CONFLICT} if the source's feed and fence belong to another import than that of
   * {@code owner}, or to a later generation. So does every method with this parameter that changes
   * the source, in the transaction of its change.
   */
  default void requireOwner(SourceOwner owner) {}

  /**
   * Makes the source refuse the commands of earlier generations. Follows the registration of the
   * generation, so that a resynchronization that fails before it can still be abandoned.
   */
  default void recordGeneration(SourceOwner owner) {}

  /**
   * Returns the standbys that a cutover of the generation {@code next} must await.
   *
   * @param knownStandbys those of the generation {@code previous}
   */
  default List<String> listStandbys(
      SourceDescription previous, SourceDescription next, List<String> knownStandbys) {
    return List.of();
  }

  /** Names the existing tables and partitions whose writes do not pass through the fence. */
  default List<String> listUnfencedTables(SourceDescription description) {
    return List.of();
  }

  /** Installs what a completed import's fence lacks, without a feed. Closes no bucket. */
  default void reinstallFence(SourceOwner owner, SourceDescription description) {}

  /** Returns whether the source has objects of {@code owner} that {@link #removeFeed} removes. */
  default boolean hasFeed(SourceOwner owner) {
    return false;
  }

  /**
   * Returns {@code description} with the current object IDs of its tables, which the restore of a
   * dump changes. Only for a completed import, because a feed depends on the original ones.
   */
  default SourceDescription resolveTables(SourceDescription description) {
    return description;
  }

  /** Stops retaining changes. The fence stays closed. Safe to repeat. */
  void removeFeed(SourceOwner owner);

  /**
   * After {@link #removeFeed}, reverts the table settings that the feed needed. Returns false if a
   * transaction in the source prevents that for now. Safe to repeat.
   */
  default boolean restoreTables(SourceOwner owner) {
    return true;
  }

  /** Removes the fence and whatever else {@link #prepareImport} installed. Safe to repeat. */
  void removeFence(SourceOwner owner);

  /** Makes blocked calls fail. */
  @Override
  void close();
}
