package io.pinlog.core.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.Parser;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.RequestOutcome;
import io.pinlog.api.v1.StoredConsumerGroup;
import io.pinlog.api.v1.StoredIndex;
import io.pinlog.api.v1.StoredRetention;
import io.pinlog.api.v1.StoredSchedule;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.Tombstone;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The ordered key-value tables, in order of ID, with what a split, a backup and a stream's deletion
 * do to each. A purge erases what a deletion has removed from any table.
 * docs/internals/formats/store.md lists the keys and values.
 *
 * <p>An ID and its {@link Split} are part of the disk format. IDs below 15 are internal to the
 * store, and those from 64 to 126 need feature level 4. Those from 87 to 99 need level 5.
 */
@SuppressWarnings("ImmutableEnumChecker") // Protobuf parsers are stateless.
public enum Table {
  /** One entry for each deleted stream, which is never removed. See {@link Tombstones}. */
  TOMBSTONES(15, Split.SLOT_FIRST, Backup.FULL_ONLY, Deletion.CUSTOM, Tombstone.parser()),
  /**
   * The one table for small entries that are mostly deleted in key order. Scans of its lowest keys
   * do not slow down as deletions accumulate.
   */
  DUE_TASKS(16, Split.SLOT_AFTER_LONG, Backup.DERIVED, Deletion.CUSTOM),
  TASKS(17, Split.SLOT_FIRST, Backup.CUSTOM, Deletion.CUSTOM),
  SNAPSHOTS(18, Split.SLOT_FIRST, Backup.CUSTOM, Deletion.STREAM_PREFIX),
  VALUES(19, Split.SLOT_AFTER_STRING, Backup.CUSTOM, Deletion.CUSTOM),
  FINE_VERSION_COUNTS(20, Split.SLOT_FIRST, Backup.DERIVED, Deletion.CUSTOM),
  /** A restore fences every owner, so no handoff of the original cluster is repeated. */
  HANDOFFS(21, Split.SLOT_FIRST, Backup.DROPPED, Deletion.CUSTOM),
  PREVIOUS_PINS(22, Split.SLOT_FIRST, Backup.DERIVED, Deletion.STREAM_PREFIX),
  COARSE_VERSION_COUNTS(23, Split.SLOT_FIRST, Backup.DERIVED, Deletion.CUSTOM),
  STALE_APPEND_COUNTS(24, Split.SLOT_FIRST, Backup.DROPPED, Deletion.NONE),
  LAST_DELIVERIES(25, Split.SLOT_FIRST, Backup.DERIVED, Deletion.STREAM_PREFIX),
  REFUSED_DELIVERIES(
      26, Split.SLOT_FIRST, Backup.COPIED, Deletion.STREAM_PREFIX, Delivery.parser()),
  REFUSED_DELIVERY_COUNTS(27, Split.SLOT_FIRST, Backup.COPIED, Deletion.NONE),
  CLOSE_TIMES(28, Split.SLOT_AFTER_STRING_AND_LONG, Backup.DERIVED, Deletion.CUSTOM),
  DELETION_NOTICES(
      29,
      Split.SLOT_AFTER_STRING_AND_LONG,
      Backup.FULL_ONLY,
      Deletion.CUSTOM,
      StreamRecord.parser()),

  // A restore ends every import, so it drops what belongs to a running one.
  /** Bucket to {@code RowTotals}, until the bucket is retracted or its import ends. */
  IMPORT_TOTALS(30, Split.SLOT_FIRST, Backup.DROPPED, Deletion.NONE),
  IMPORT_BUCKETS(33, Split.SLOT_FIRST, Backup.COPIED, Deletion.NONE, BucketState.parser()),
  /** (Bucket, chunk) to {@code SliceState}. */
  IMPORT_SLICES(34, Split.SLOT_FIRST, Backup.DROPPED, Deletion.NONE),
  /** (Bucket, chunk, index) to {@code FeedRecord}. */
  IMPORT_STAGED_CHANGES(35, Split.SLOT_FIRST, Backup.DROPPED, Deletion.NONE),
  /** (Bucket, chunk, index) to {@code LoadSliceRequest}. */
  IMPORT_STAGED_PARTS(36, Split.SLOT_FIRST, Backup.DROPPED, Deletion.NONE),
  IMPORT_QUARANTINE(37, Split.SLOT_FIRST, Backup.COPIED, Deletion.CUSTOM, FeedRecord.parser()),
  /** (Bucket, generation, fingerprint) of each current row, for a source that can lose a change. */
  IMPORT_ROW_FINGERPRINTS(38, Split.SLOT_FIRST, Backup.DROPPED, Deletion.NONE),
  /** (The partition's first bucket, node ID) to {@code SourceProbe}. */
  IMPORT_SOURCE_PROBES(39, Split.SLOT_FIRST, Backup.DROPPED, Deletion.NONE),
  IMPORT_NAMESPACES(40, Split.SHARED, Backup.COPIED, Deletion.NONE, ImportNamespace.parser()),

  CATALOG(41, Split.SHARED, Backup.CUSTOM, Deletion.NONE),
  HANDOFF_RING(42, Split.SHARED, Backup.DROPPED, Deletion.NONE),
  METADATA_COMMAND_HASHES(43, Split.SHARED, Backup.DROPPED, Deletion.NONE),
  METADATA_ENTRIES(48, Split.SHARED, Backup.CUSTOM, Deletion.NONE),
  METADATA_RESPONSES(49, Split.SHARED, Backup.DROPPED, Deletion.NONE),
  METADATA_REQUEST_IDS(50, Split.SHARED, Backup.DROPPED, Deletion.NONE),
  METADATA_COUNTERS(51, Split.SHARED, Backup.DROPPED, Deletion.NONE),
  RETENTION(52, Split.SHARED, Backup.FULL_ONLY, Deletion.NONE, StoredRetention.parser()),
  FEATURE_LEVEL(63, Split.SHARED, Backup.DROPPED, Deletion.NONE),

  /** The deferred replies of a stream, and the records that abandon them. */
  REPLIES(64, Split.SLOT_FIRST, Backup.DERIVED, Deletion.STREAM_PREFIX),
  SEARCH_INDEXES(65, Split.SHARED, Backup.COPIED, Deletion.NONE, StoredIndex.parser()),
  /** Without its progress and its rows, a restored index is built again. */
  SEARCH_PROGRESS(66, Split.SHARED, Backup.DROPPED, Deletion.NONE),
  SEARCH_ROWS(67, Split.SLOT_FIRST, Backup.DROPPED, Deletion.CUSTOM),
  SEARCH_ENTRIES(68, Split.SLOT_LAST, Backup.DROPPED, Deletion.CUSTOM),
  /** A row has a fragment for each slot range, and a read scans them together. */
  PROJECTION_ROWS(80, Split.SLOT_LAST, Backup.CUSTOM, Deletion.NONE),
  PROJECTION_CHECKPOINTS(81, Split.SHARED, Backup.CUSTOM, Deletion.NONE),
  REQUEST_OUTCOMES(84, Split.SLOT_FIRST, Backup.COPIED, Deletion.CUSTOM, RequestOutcome.parser()),
  REFUSAL_QUOTAS(85, Split.SHARED, Backup.DROPPED, Deletion.NONE),
  /** A backup has the metadata group's revocations. */
  REVOKED_TOKENS(86, Split.SHARED, Backup.DROPPED, Deletion.NONE),
  /** The hash of an index's, a group's or a schedule's name, to the number of its edits. */
  EDIT_REVISIONS(90, Split.SHARED, Backup.DROPPED, Deletion.NONE),
  /** The refused deletions of expired streams, under hashes that name no stream. */
  EXPIRED_OUTCOMES(98, Split.SLOT_FIRST, Backup.COPIED, Deletion.NONE, RequestOutcome.parser()),
  /** The remote effects that wait for a poll, by handler and then by arrival. */
  EFFECT_QUEUES(100, Split.SLOT_AFTER_STRING_AND_LONG, Backup.DERIVED, Deletion.CUSTOM),
  /** See {@link BackupMarkerTable}. */
  BACKUP_MARKERS(108, Split.SHARED, Backup.DROPPED, Deletion.NONE),
  SCHEDULES(116, Split.SLOT_LAST, Backup.COPIED, Deletion.NONE, StoredSchedule.parser()),
  CONSUMER_GROUPS(121, Split.SHARED, Backup.COPIED, Deletion.NONE, StoredConsumerGroup.parser()),
  ;

  /** Where a key has the slot that selects its half. */
  public enum Split {
    SLOT_FIRST,
    SLOT_AFTER_LONG,
    SLOT_AFTER_STRING,
    SLOT_AFTER_STRING_AND_LONG,
    SLOT_LAST,
    /** The keys have no slot, and both halves keep them. */
    SHARED
  }

  /**
   * From feature level 4, a backup copies every table that is not {@link #DROPPED}. The other
   * constants describe a backup of level 3.
   */
  public enum Backup {
    /** Every backup copies all entries, and a restore stores them unchanged. */
    COPIED,
    /** Like {@link #COPIED}, but an increment derives the changes from the deletion notices. */
    FULL_ONLY,
    /** The table's owner copies what is needed, as messages of its own. */
    CUSTOM,
    /** A restore computes the entries from the records. */
    DERIVED,
    DROPPED
  }

  public enum Deletion {
    /** Removes the keys that start with the stream's key. */
    STREAM_PREFIX,
    /** {@code StreamDeletion.removeStream} calls the table's owner. */
    CUSTOM,
    /** A deletion leaves the table unchanged. */
    NONE
  }

  /** The slot of a key that both halves of a split keep. */
  public static final int NO_SLOT = -1;

  private static final int FIRST_FOURTH_LEVEL_ID = 64;
  private static final int FIRST_FIFTH_LEVEL_ID = 87;
  private static final int LAST_FIFTH_LEVEL_ID = 99;
  private static final @Nullable Table[] TABLES_BY_ID = new Table[Byte.MAX_VALUE];

  static {
    for (Table table : values()) {
      TABLES_BY_ID[table.id] = table;
    }
  }

  private final int id;
  private final Split split;
  private final Backup backup;
  private final Deletion deletion;
  private final @Nullable Parser<?> valueParser;

  Table(int id, Split split, Backup backup, Deletion deletion) {
    this(id, split, backup, deletion, null);
  }

  /** A restore checks each copied value with {@code valueParser}. */
  Table(int id, Split split, Backup backup, Deletion deletion, @Nullable Parser<?> valueParser) {
    this.id = id;
    this.split = split;
    this.backup = backup;
    this.deletion = deletion;
    this.valueParser = valueParser;
  }

  public int id() {
    return id;
  }

  public @Nullable Parser<?> getValueParser() {
    return valueParser;
  }

  /** Returns whether a restore at {@code featureLevel} accepts the entries of this table. */
  public boolean isRestoredAt(int featureLevel) {
    return (backup == Backup.COPIED || backup == Backup.FULL_ONLY)
        && featureLevel >= getMinFeatureLevel();
  }

  private int getMinFeatureLevel() {
    if (id >= FIRST_FIFTH_LEVEL_ID && id <= LAST_FIFTH_LEVEL_ID) {
      return FeatureLevels.FIFTH_LEVEL;
    }
    return id >= FIRST_FOURTH_LEVEL_ID ? FeatureLevels.FOURTH_LEVEL : 0;
  }

  /** Returns whether a backup of feature level 4 copies the entries. It holds the catalog apart. */
  public boolean isInLayers() {
    return backup != Backup.DROPPED && this != CATALOG;
  }

  public static @Nullable Table findTable(int tableId) {
    return tableId >= 0 && tableId < TABLES_BY_ID.length ? TABLES_BY_ID[tableId] : null;
  }

  public static List<Table> listTables(Backup backup) {
    return filterTables(table -> table.backup == backup);
  }

  public static List<Table> listTables(Deletion deletion) {
    return filterTables(table -> table.deletion == deletion);
  }

  /**
   * Returns the slot to which a key of a table belongs, or {@link #NO_SLOT}. The keys of the
   * store's internal tables start with their slot.
   */
  public static int getSlot(int tableId, ByteString key) {
    Table table = findTable(tableId);
    Split undeclared = tableId < IMPORT_NAMESPACES.id ? Split.SLOT_FIRST : Split.SHARED;
    int offset =
        switch (table == null ? undeclared : table.split) {
          case SLOT_FIRST -> 0;
          case SLOT_AFTER_LONG -> Long.BYTES;
          case SLOT_AFTER_STRING -> skipString(key);
          case SLOT_AFTER_STRING_AND_LONG -> skipString(key) + Long.BYTES;
          case SLOT_LAST -> Math.max(0, key.size() - Short.BYTES);
          case SHARED -> key.size();
        };
    return offset + Short.BYTES > key.size() ? NO_SLOT : Keys.decodeSlot(key, offset);
  }

  private static int skipString(ByteString key) {
    int offset = 0;
    while (offset < key.size() && key.byteAt(offset) != 0) {
      offset++;
    }
    return offset + 1;
  }

  private static List<Table> filterTables(Predicate<Table> filter) {
    return Arrays.stream(values()).filter(filter).toList();
  }
}
