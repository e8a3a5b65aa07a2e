package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoredCatalog;
import io.pinlog.api.v1.StreamTypeOwnership;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.StreamKey;
import java.util.Set;
import java.util.function.Consumer;

/** The environment of one command. Its catalog is discarded if the command throws. */
final class CommandContext {
  /** The catalog must fit in one response. */
  private static final int MAX_CATALOG_BYTES = 24 << 20;

  final HistoryTransaction transaction;
  final long logIndex;
  final SlotRange slots;

  /**
   * Below a level, its commands and fields must have the results that they have on older builds.
   */
  final int featureLevel;

  /** The stream types in which this log entry has raised the epoch of a stream or a bucket. */
  final Set<String> raisedStreamTypes;

  private Catalog catalog;

  CommandContext(
      HistoryTransaction transaction,
      long logIndex,
      SlotRange slots,
      int featureLevel,
      Set<String> raisedStreamTypes,
      Catalog catalog) {
    this.transaction = transaction;
    this.logIndex = logIndex;
    this.slots = slots;
    this.featureLevel = featureLevel;
    this.raisedStreamTypes = raisedStreamTypes;
    this.catalog = catalog;
  }

  Catalog getCatalog() {
    return catalog;
  }

  void updateCatalog(Consumer<StoredCatalog.Builder> update) {
    StoredCatalog.Builder content = catalog.getStored().toBuilder();
    update.accept(content);
    catalog = Catalog.createRevision(content, transaction.getSlots());
  }

  void addStreamType(StreamTypeOwnership type) {
    catalog = catalog.addStreamType(type);
  }

  /** Called by commands that add to the catalog, so that a failover is never refused for size. */
  void checkCatalogSize() {
    int sizeBytes = catalog.getSerializedSize();
    if (sizeBytes > MAX_CATALOG_BYTES) {
      throw createRefusal(
          ErrorCode.LIMIT_EXCEEDED,
          "Expected at most %d bytes of deployments and stream types, found %d",
          MAX_CATALOG_BYTES,
          sizeBytes);
    }
  }

  /** Claims the log index as the new epoch of a stream whose epoch is {@code currentEpoch}. */
  void raiseStreamEpoch(StreamKey stream, long currentEpoch) {
    if (currentEpoch == logIndex) {
      throw createSharedEpochRefusal("Stream " + stream);
    }
    raisedStreamTypes.add(StreamIds.getType(stream.getStreamId()));
  }

  /** An epoch is a log index, so a second change in one entry would not fence the first. */
  PinlogException createSharedEpochRefusal(String scope) {
    return createRefusal(
        ErrorCode.OVERLOADED,
        "%s: expected one epoch change in log entry %d, found a second; retry",
        scope,
        logIndex);
  }
}
