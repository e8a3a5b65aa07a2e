package io.pinlog.worker.projection;

import static io.pinlog.client.Futures.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RowFragments;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.KeyValue;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.ListRowsRequest;
import io.pinlog.api.v1.ProjectionCheckpoint;
import io.pinlog.api.v1.ProjectionRow;
import io.pinlog.api.v1.ReadRowsQuery;
import io.pinlog.api.v1.RowFragment;
import io.pinlog.api.v1.RowSet;
import io.pinlog.api.v1.RowsQuery;
import io.pinlog.api.v1.RowsResponse;
import io.pinlog.api.v1.WriteRowsCommand;
import io.pinlog.api.v1.WriteValuesRequest;
import io.pinlog.client.StoreClient;
import io.pinlog.client.internal.Partitions;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.ownership.OwnedApplication;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One partition's checkpoint and keyed rows of a projection, which change only together. {@link
 * RowFragments} describes the layout. Thread-safe; blocks.
 */
final class RowTables {
  static final int FORMAT_VERSION = 1;

  private static final int DEFAULT_ROW_COUNT = 1000;
  private static final int MAX_PAGE_BYTES = 1 << 20;

  /** A listing reads no further store page once it has merged this many fragments. */
  private static final int MAX_FRAGMENT_COUNT = 500_000;

  /** Merged rows in key order, and the checkpoint that was stored when the last one was read. */
  record RowPage(List<ProjectionRow> rows, boolean hasMore, ProjectionCheckpoint checkpoint) {}

  /** Deletions for {@link #commitRows}. After the last page, the build has no rows. */
  record DeletionPage(RowSet rowSet, Map<RowKey, Optional<ByteString>> rows, boolean isLast) {}

  private final StoreClient store;
  private final String owner;
  private final OwnedApplication ownership;
  private final String name;
  private final IntSupplier featureLevel;
  private final ListingCache listings;

  /** {@code store} must require the slots of {@code ownership}. */
  RowTables(
      StoreClient store,
      String owner,
      OwnedApplication ownership,
      String name,
      IntSupplier featureLevel) {
    this.store = store;
    this.owner = owner;
    this.ownership = ownership;
    this.name = name;
    this.featureLevel = featureLevel;
    // All partitions of a projection together get at most a 16th of the heap.
    listings =
        new ListingCache(
            Runtime.getRuntime().maxMemory()
                / 16
                / Slots.COUNT
                * Slots.countSlots(ownership.slots()));
  }

  RowTables(WorkerContext context, OwnedApplication ownership, String name) {
    this(
        new StoreClient(Partitions.requireSlots(context.getLinkedExecutor(), ownership.slots())),
        context.getOwner(),
        ownership,
        name,
        () ->
            context.getAssignment().getGroupsList().stream()
                .mapToInt(LedGroup::getFeatureLevel)
                .max()
                .orElseThrow(
                    () ->
                        new PinlogException(
                            ErrorCode.UNAVAILABLE,
                            "Projection " + name + " is changing its owner")));
  }

  /** Returns every projection of the application that has ever had rows in the partition. */
  static List<String> listRegisteredNames(StoreClient store, OwnedApplication ownership) {
    return queryRows(
            store,
            ownership,
            RowsQuery.newBuilder().setListProjections(ownership.deployment().getApplication()))
        .getProjectionsList();
  }

  /** Returns whether a build that starts now must be divided. */
  boolean canDivideRows() {
    return featureLevel.getAsInt() >= FeatureLevels.FOURTH_LEVEL;
  }

  /** Its reads fail unless the rows are those of {@code expected}. */
  RowBatch.RowReader createReader(RowSet rows, ProjectionCheckpoint expected) {
    return new RowBatch.RowReader() {
      @Override
      public int computeSlot(String streamId) {
        return RowFragments.computeSlot(streamId, rows.getIsDivided(), ownership.slots());
      }

      @Override
      public void readFragments(Set<RowKey> keys, BiConsumer<RowKey, ByteString> visitor) {
        lookUpFragments(rows, expected, keys, visitor);
      }
    };
  }

  /** Returns the default instance if nothing is stored. After a split, it is the parent's. */
  ProjectionCheckpoint readCheckpoint() {
    return parseCheckpoint(readPage(ReadRowsQuery.newBuilder()));
  }

  private void lookUpFragments(
      RowSet rows,
      ProjectionCheckpoint expected,
      Set<RowKey> keys,
      BiConsumer<RowKey, ByteString> visitor) {
    List<RowFragment> lookups = keys.stream().map(key -> key.toFragment().build()).toList();
    while (!lookups.isEmpty()) {
      RowsResponse page = readPage(ReadRowsQuery.newBuilder().setRows(rows).addAllLookups(lookups));
      // After a write with an unknown outcome, the store would take the same page for its retry.
      if (!parseCheckpoint(page).equals(expected)) {
        throw new PinlogException(
            ErrorCode.UNAVAILABLE, "Projection " + name + ": a delayed write has changed its rows");
      }
      page.getFragmentsList()
          .forEach(fragment -> visitor.accept(RowKey.fromFragment(fragment), fragment.getValue()));
      lookups =
          page.hasNext()
              ? lookups.subList(lookups.indexOf(page.getNext()), lookups.size())
              : List.of();
    }
  }

  /** Returns a page with the row that has {@code key}, if there is one. */
  RowPage getRow(RowSet rows, String key, Function<List<ByteString>, ByteString> merger) {
    ReadRowsQuery.Builder query = ReadRowsQuery.newBuilder().setRows(rows).setIsSingleKey(true);
    query.getStartBuilder().setKey(key);
    return readMergedRows(query, 1, merger, null);
  }

  /** {@code merger} combines two or more values of one key, with the code of {@code release}. */
  RowPage listRows(
      RowSet rows,
      ListRowsRequest request,
      ByteString release,
      Function<List<ByteString>, ByteString> merger) {
    ReadRowsQuery.Builder query = ReadRowsQuery.newBuilder().setRows(rows);
    if (request.hasAfterKey()) {
      query.getStartBuilder().setKey(request.getAfterKey() + '\0');
    }
    int rowCount = request.getMaxRowCount();
    if (rowCount < 0) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "Expected a non-negative page size, found " + rowCount);
    }
    int limit = rowCount == 0 ? DEFAULT_ROW_COUNT : rowCount;
    var listing = new ListingCache.Listing(rows, release, query.getStart().getKeyBytes());
    ListingCache.Page cached =
        listings.hasListing(listing) ? listings.findPage(listing, limit, readCheckpoint()) : null;
    if (cached != null) {
      return mergeCachedRows(cached, merger);
    }
    try (ListingCache.Scan scan = listings.startScan(listing)) {
      return readMergedRows(query, limit, merger, scan);
    }
  }

  private static RowPage mergeCachedRows(
      ListingCache.Page page, Function<List<ByteString>, ByteString> merger) {
    List<ProjectionRow> rows = new ArrayList<>();
    for (long pageBytes = 0; rows.size() < page.rows().size() && pageBytes < MAX_PAGE_BYTES; ) {
      Map.Entry<ByteString, MergedRow> row = page.rows().get(rows.size());
      rows.add(
          ProjectionRow.newBuilder()
              .setKeyBytes(row.getKey())
              .setValue(row.getValue().getValue(merger))
              .build());
      pageBytes += rows.getLast().getSerializedSize();
    }
    return new RowPage(rows, page.hasMore() || rows.size() < page.rows().size(), page.checkpoint());
  }

  DeletionPage planDeletion(long buildId) {
    RowSet rows = RowSet.newBuilder().setBuildId(buildId).build();
    RowsResponse page = readPage(ReadRowsQuery.newBuilder().setRows(rows));
    if (page.getFragmentsCount() == 0) {
      rows = rows.toBuilder().setIsDivided(true).build();
      page = readPage(ReadRowsQuery.newBuilder().setRows(rows));
    }
    Map<RowKey, Optional<ByteString>> deletions = new LinkedHashMap<>();
    page.getFragmentsList()
        .forEach(fragment -> deletions.put(RowKey.fromFragment(fragment), Optional.empty()));
    return new DeletionPage(rows, deletions, !page.hasNext());
  }

  /**
   * Replaces the checkpoint and changes {@code rows}, where an empty value deletes. Fails, and
   * changes nothing, unless this worker owns the partition and the stored checkpoint is {@code
   * expected}, whose default instance stands for none.
   */
  void commitRows(
      ProjectionCheckpoint expected,
      ProjectionCheckpoint next,
      RowSet rows,
      Map<RowKey, Optional<ByteString>> changes) {
    WriteRowsCommand.Builder command =
        WriteRowsCommand.newBuilder()
            .setApplication(ownership.deployment().getApplication())
            .setOwner(owner)
            .setProjection(name)
            .setExpectedCheckpoint(expected.toByteString())
            .setCheckpoint(next.toByteString())
            .setRows(rows);
    changes.forEach(
        (key, value) -> {
          RowFragment.Builder fragment = key.toFragment();
          value.ifPresent(fragment::setValue);
          command.addFragments(fragment);
        });
    try {
      if (canDivideRows()) {
        await(store.writeRows(ownership.groupId(), command.build()));
      } else {
        writeAtThirdLevel(command.build());
      }
    } catch (PinlogException e) {
      // The write lost to a new owner or, at level 3, to its own earlier attempt. A reload resolves
      // both.
      boolean isSuperseded =
          e.getCode() == ErrorCode.CONFLICT || e.getCode() == ErrorCode.STALE_EPOCH;
      throw isSuperseded
          ? new PinlogException(ErrorCode.UNAVAILABLE, e.getFailure().getMessage(), e)
          : e;
    }
    listings.applyCommit(new ListingCache.Commit(expected, next, rows, changes));
  }

  private void writeAtThirdLevel(WriteRowsCommand command) {
    WriteValuesRequest.Builder write =
        WriteValuesRequest.newBuilder().setApplication(command.getApplication()).setOwner(owner);
    String table = RowFragments.getUndividedTable(name);
    KeyValue.Builder expected = RowFragments.createCheckpointEntry(ownership.slots());
    if (command.getExpectedCheckpoint().isEmpty()) {
      WriteValuesRequest.Builder registration =
          write.clone().setTable(RowFragments.getNameTable(command.getApplication()));
      registration
          .addEntriesBuilder()
          .setSlot(ownership.slots().getStart())
          .setKey(ByteString.copyFromUtf8(name))
          .setValue(ByteString.copyFromUtf8(table));
      await(store.writeValues(ownership.groupId(), registration.build()));
    } else {
      expected.setValue(command.getExpectedCheckpoint());
    }
    write
        .setTable(table)
        .addExpectedEntries(expected)
        .addEntries(expected.clone().setValue(command.getCheckpoint()));
    for (RowFragment fragment : command.getFragmentsList()) {
      write.addEntries(RowFragments.createUndividedEntry(command.getRows().getBuildId(), fragment));
    }
    await(store.writeValues(ownership.groupId(), write.build()));
  }

  /** A key's fragments may span several store pages. Each is exact at the cursor of its page. */
  private RowPage readMergedRows(
      ReadRowsQuery.Builder query,
      int rowCount,
      Function<List<ByteString>, ByteString> merger,
      ListingCache.@Nullable Scan scan) {
    List<ProjectionRow> rows = new ArrayList<>();
    List<ByteString> values = new ArrayList<>();
    String key = "";
    long pageBytes = 0;
    int fragmentCount = 0;
    while (true) {
      RowsResponse page = readPage(query.setMaxKeyCount(rowCount - rows.size()));
      fragmentCount += page.getFragmentsCount();
      if (scan != null) {
        scan.addPage(page.getFragmentsList(), parseCheckpoint(page));
      }
      List<RowFragment> fragments = new ArrayList<>(page.getFragmentsList());
      // The last element has no value. It only tells whether the key before it is complete.
      fragments.add(page.getNext());
      for (RowFragment fragment : fragments) {
        boolean isEnd = !fragment.hasValue() && !page.hasNext();
        if (!values.isEmpty() && (isEnd || !fragment.getKey().equals(key))) {
          ByteString value = mergeValues(values, merger);
          rows.add(ProjectionRow.newBuilder().setKey(key).setValue(value).build());
          pageBytes += rows.getLast().getSerializedSize();
          values.clear();
          if (rows.size() == rowCount || pageBytes >= MAX_PAGE_BYTES) {
            return finishScan(rows, isEnd ? null : fragment.getKey(), page, scan);
          }
        }
        key = fragment.getKey();
        if (fragment.hasValue()) {
          values.add(fragment.getValue());
        }
      }
      if (!page.hasNext() || (!rows.isEmpty() && fragmentCount >= MAX_FRAGMENT_COUNT)) {
        return finishScan(rows, page.hasNext() ? page.getNext().getKey() : null, page, scan);
      } else if (!values.isEmpty()) {
        values = new ArrayList<>(List.of(mergeValues(values, merger)));
      }
      query.setStart(page.getNext());
    }
  }

  private RowPage finishScan(
      List<ProjectionRow> rows,
      @Nullable String nextKey,
      RowsResponse lastPage,
      ListingCache.@Nullable Scan scan) {
    if (scan != null) {
      scan.finishScan(rows.size(), nextKey);
    }
    return new RowPage(rows, nextKey != null, parseCheckpoint(lastPage));
  }

  static ByteString mergeValues(
      List<ByteString> values, Function<List<ByteString>, ByteString> merger) {
    return values.size() == 1 ? values.getFirst() : merger.apply(values);
  }

  private RowsResponse readPage(ReadRowsQuery.Builder query) {
    return queryRows(
        store, ownership, RowsQuery.newBuilder().setReadRows(query.setProjection(name)));
  }

  private static RowsResponse queryRows(
      StoreClient store, OwnedApplication ownership, RowsQuery.Builder query) {
    try {
      return await(store.queryRows(ownership.groupId(), query.build()));
    } catch (PinlogException e) {
      // A node of release 0.3.0, which does not know the query, has become the leader.
      throw e.getCode() == ErrorCode.INVALID_ARGUMENT
          ? new PinlogException(ErrorCode.UNAVAILABLE, e.getFailure().getMessage(), e)
          : e;
    }
  }

  private ProjectionCheckpoint parseCheckpoint(RowsResponse page) {
    try {
      ProjectionCheckpoint checkpoint = ProjectionCheckpoint.parseFrom(page.getCheckpoint());
      if (!page.getCheckpoint().isEmpty() && checkpoint.getFormatVersion() != FORMAT_VERSION) {
        throw new PinlogException(
            ErrorCode.UNKNOWN_VERSION,
            "Checkpoint of projection %s: expected format version %d, found %d"
                .formatted(name, FORMAT_VERSION, checkpoint.getFormatVersion()));
      }
      return checkpoint;
    } catch (InvalidProtocolBufferException e) {
      throw new PinlogException(
          ErrorCode.INTERNAL, "Cannot parse the checkpoint of projection " + name, e);
    }
  }
}
