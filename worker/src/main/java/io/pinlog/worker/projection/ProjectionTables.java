package io.pinlog.worker.projection;

import static io.pinlog.client.Futures.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.KeyValue;
import io.pinlog.api.v1.ListRowsRequest;
import io.pinlog.api.v1.ProjectionCheckpoint;
import io.pinlog.api.v1.ProjectionRow;
import io.pinlog.api.v1.ReadValuesRequest;
import io.pinlog.api.v1.ReadValuesResponse;
import io.pinlog.api.v1.WriteValuesRequest;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.ownership.OwnedApplication;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * One partition's checkpoint and rows of a projection. Both are in one table, so one write commits
 * them together. The checkpoint has build ID 0 as its key; a row's key follows its build's ID.
 * Thread-safe; blocks.
 */
final class ProjectionTables {
  static final int FORMAT_VERSION = 1;
  private static final long CHECKPOINT_BUILD_ID = 0;

  /** Rows in key order. */
  record RowPage(List<ProjectionRow> rows, boolean hasMore) {}

  private final StoreClient store;
  private final String owner;
  private final OwnedApplication ownership;
  private final String name;
  private final String table;

  ProjectionTables(StoreClient store, String owner, OwnedApplication ownership, String name) {
    this.store = store;
    this.owner = owner;
    this.ownership = ownership;
    this.name = name;
    table = "projection/" + name;
  }

  /** Returns every projection of the application that has ever had rows in the partition. */
  static List<String> listRegisteredNames(StoreClient store, OwnedApplication ownership) {
    List<String> names = new ArrayList<>();
    readEntries(
        store,
        ownership,
        ReadValuesRequest.newBuilder().setTable(getRegistryTable(ownership)),
        entry -> names.add(entry.getKey().toStringUtf8()));
    return names;
  }

  /** Records the name, so that the rows can be found once the projection is no longer deployed. */
  void registerName() {
    writeValues(
        createWrite(getRegistryTable(ownership))
            .addEntries(
                KeyValue.newBuilder()
                    .setSlot(ownership.slots().getStart())
                    .setKey(ByteString.copyFromUtf8(name))
                    .setValue(ByteString.copyFromUtf8(table))));
  }

  /** Like {@link #readCheckpoint}, but fails if a later owner has written the checkpoint. */
  ProjectionCheckpoint readOwnedCheckpoint() {
    ProjectionCheckpoint stored = readCheckpoint();
    ProjectionRunner.checkEpoch(name, ownership, stored.getEpoch());
    return stored;
  }

  /**
   * Returns deletions for a page of the first obsolete build's rows. With the last page, removes
   * that build from {@code next}.
   */
  Map<String, Optional<ByteString>> planDeletion(ProjectionCheckpoint.Builder next) {
    List<Long> buildIds = List.copyOf(next.getObsoleteBuildIdsList());
    RowPage page = listRows(buildIds.getFirst(), ListRowsRequest.getDefaultInstance());
    if (!page.hasMore()) {
      next.clearObsoleteBuildIds().addAllObsoleteBuildIds(buildIds.subList(1, buildIds.size()));
    }
    return page.rows().stream()
        .collect(Collectors.toMap(ProjectionRow::getKey, row -> Optional.empty()));
  }

  /** Returns the default instance if nothing is stored. */
  ProjectionCheckpoint readCheckpoint() {
    ByteString bytes = readRows(CHECKPOINT_BUILD_ID, List.of("")).get("");
    if (bytes == null) {
      return ProjectionCheckpoint.getDefaultInstance();
    }
    try {
      ProjectionCheckpoint checkpoint = ProjectionCheckpoint.parseFrom(bytes);
      if (checkpoint.getFormatVersion() != FORMAT_VERSION) {
        throw new PinlogException(
            ErrorCode.UNKNOWN_VERSION,
            "Checkpoint of %s: expected format version %d, found %d"
                .formatted(table, FORMAT_VERSION, checkpoint.getFormatVersion()));
      }
      return checkpoint;
    } catch (InvalidProtocolBufferException e) {
      throw new PinlogException(ErrorCode.INTERNAL, "Cannot parse the checkpoint of " + table, e);
    }
  }

  /** Returns the rows that exist among {@code keys}, which must not be empty. */
  Map<String, ByteString> readRows(long buildId, Collection<String> keys) {
    Map<String, ByteString> rows = new HashMap<>();
    readRows(buildId, keys, rows::put);
    return rows;
  }

  /** Like {@link #readRows(long, Collection)}, but holds only one page of the rows at a time. */
  void readRows(long buildId, Collection<String> keys, BiConsumer<String, ByteString> visitor) {
    ReadValuesRequest.Builder request = ReadValuesRequest.newBuilder().setTable(table);
    keys.forEach(key -> request.addKeys(createEntry(buildId, key)));
    readEntries(
        store, ownership, request, entry -> visitor.accept(decodeRowKey(entry), entry.getValue()));
  }

  RowPage listRows(long buildId, ListRowsRequest request) {
    KeyValue buildStart = createEntry(buildId, "").setKey(encodeBuildId(buildId)).build();
    ReadValuesResponse page =
        await(
            store.readValues(
                ownership.groupId(),
                ReadValuesRequest.newBuilder()
                    .setTable(table)
                    .setAfter(
                        request.hasAfterKey()
                            ? createEntry(buildId, request.getAfterKey()).build()
                            : buildStart)
                    .setMaxEntryCount(request.getMaxRowCount())
                    .build()));
    List<ProjectionRow> rows =
        page.getEntriesList().stream()
            .filter(entry -> entry.getKey().startsWith(buildStart.getKey()))
            .map(
                entry ->
                    ProjectionRow.newBuilder()
                        .setKey(decodeRowKey(entry))
                        .setValue(entry.getValue())
                        .build())
            .toList();
    return new RowPage(rows, rows.size() == page.getEntriesCount() && !page.getCursor().isEmpty());
  }

  /**
   * Replaces the checkpoint and changes rows, where an empty value deletes. Fails, and changes
   * nothing, unless this worker owns the partition and the stored checkpoint is {@code expected}.
   */
  void commitRows(
      ProjectionCheckpoint expected,
      ProjectionCheckpoint next,
      long buildId,
      Map<String, Optional<ByteString>> rows) {
    KeyValue.Builder expectedEntry = createEntry(CHECKPOINT_BUILD_ID, "");
    if (expected.hasLive()) {
      expectedEntry.setValue(expected.toByteString());
    }
    WriteValuesRequest.Builder request =
        createWrite(table)
            .addExpectedEntries(expectedEntry)
            .addEntries(createEntry(CHECKPOINT_BUILD_ID, "").setValue(next.toByteString()));
    rows.forEach(
        (key, value) -> {
          KeyValue.Builder entry = createEntry(buildId, key);
          value.ifPresent(entry::setValue);
          request.addEntries(entry);
        });
    writeValues(request);
  }

  private void writeValues(WriteValuesRequest.Builder request) {
    try {
      await(store.writeValues(ownership.groupId(), request.build()));
    } catch (PinlogException e) {
      // The write lost to a new owner or to its own earlier attempt. Reloading resolves both.
      boolean superseded =
          e.getCode() == ErrorCode.CONFLICT || e.getCode() == ErrorCode.STALE_EPOCH;
      throw superseded
          ? new PinlogException(ErrorCode.UNAVAILABLE, e.getFailure().getMessage(), e)
          : e;
    }
  }

  private WriteValuesRequest.Builder createWrite(String tableName) {
    return WriteValuesRequest.newBuilder()
        .setApplication(ownership.deployment().getApplication())
        .setOwner(owner)
        .setTable(tableName);
  }

  private static void readEntries(
      StoreClient store,
      OwnedApplication ownership,
      ReadValuesRequest.Builder request,
      Consumer<KeyValue> visitor) {
    do {
      ReadValuesResponse page = await(store.readValues(ownership.groupId(), request.build()));
      page.getEntriesList().forEach(visitor);
      request.setCursor(page.getCursor());
    } while (!request.getCursor().isEmpty());
  }

  private static String getRegistryTable(OwnedApplication ownership) {
    return "projection-names/" + ownership.deployment().getApplication();
  }

  /** The separator sorts every row, even one with an empty key, after the bare build ID. */
  private KeyValue.Builder createEntry(long buildId, String key) {
    return KeyValue.newBuilder()
        .setSlot(ownership.slots().getStart())
        .setKey(encodeBuildId(buildId).concat(ByteString.copyFromUtf8("/" + key)));
  }

  private static ByteString encodeBuildId(long buildId) {
    return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(buildId).array());
  }

  private static String decodeRowKey(KeyValue entry) {
    return entry.getKey().substring(Long.BYTES + 1).toStringUtf8();
  }
}
