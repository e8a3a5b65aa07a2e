package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.IndexBatch;
import io.pinlog.api.v1.IndexProgress;
import io.pinlog.api.v1.IndexRow;
import io.pinlog.api.v1.IndexStatusList;
import io.pinlog.api.v1.SearchCommand;
import io.pinlog.api.v1.SearchIndex;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoredIndex;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/** Declares a partition's indexes, and applies the batches of their rows. */
final class SearchIndexes {
  private static final int MAX_INDEX_COUNT = 32;

  /** The rows of a deleted index that one command removes. */
  private static final int MAX_REMOVED_COUNT = 500;

  private SearchIndexes() {}

  static void applyCommand(CommandContext context, StoreCommand edit) {
    SearchCommand command = edit.getSearch();
    switch (command.getOperationCase()) {
      case CREATE -> createIndex(context, edit, command.getCreate());
      case DELETE -> deleteIndex(context, edit, command.getDelete());
      case WRITE -> writeBatch(context, command.getWrite());
      case OPERATION_NOT_SET ->
          throw createRefusal(ErrorCode.INVALID_ARGUMENT, "Expected a search command, found none");
    }
  }

  /** Returns the indexes of {@code streamType}, or of every type if it is empty, by name. */
  static List<StoredIndex> listIndexes(HistoryReader reader, String streamType) {
    List<StoredIndex> indexes = new ArrayList<>();
    reader.scanPrefix(
        Table.SEARCH_INDEXES,
        streamType.isEmpty() ? ByteString.EMPTY : new KeyBuilder().addString(streamType).build(),
        (_, value) -> indexes.add(StoredMessages.parseMessage(StoredIndex.parser(), value)));
    return indexes;
  }

  /** Returns the ID of each index, and of each deleted one that still has rows. */
  static NavigableSet<Long> listIds(HistoryReader reader) {
    NavigableSet<Long> ids = new TreeSet<>();
    listIndexes(reader, "").forEach(index -> ids.add(index.getId()));
    reader.scanPrefix(
        Table.SEARCH_PROGRESS,
        ByteString.EMPTY,
        (key, _) -> {
          ids.add(Keys.decodeLong(key, 0));
          return true;
        });
    return ids;
  }

  static IndexProgress getProgress(HistoryReader reader, long indexId) {
    return Objects.requireNonNullElse(
        reader.getMessage(Table.SEARCH_PROGRESS, Keys.encodeLong(indexId), IndexProgress.parser()),
        IndexProgress.getDefaultInstance());
  }

  static IndexStatusList listStatuses(HistoryReader reader, String streamType) {
    IndexStatusList.Builder statuses = IndexStatusList.newBuilder();
    for (StoredIndex stored : listIndexes(reader, streamType)) {
      statuses
          .addIndexesBuilder()
          .setIndex(stored.getIndex())
          .setBuilt(getProgress(reader, stored.getId()).getBuilt())
          .setStreamCount(SearchRows.countRows(reader, stored.getId(), SearchRows.ALL_ROWS));
    }
    return statuses.build();
  }

  /**
   * Moves each cursor that holds the ID of one of {@code deletedStreams} back to the start of its
   * slot or window. Computing a row again is harmless.
   */
  static void rewindCursors(HistoryTransaction transaction, List<StreamKey> deletedStreams) {
    for (StoredIndex index : listIndexes(transaction, "")) {
      IndexProgress stored = getProgress(transaction, index.getId());
      IndexProgress.Builder progress = stored.toBuilder();
      for (StreamKey stream : deletedStreams) {
        if (stored.getScan().getNextKey().equals(stream.toBytes())) {
          progress.getScanBuilder().setNextKey(stream.toBytes().substring(0, Short.BYTES));
        }
        // The first byte of last_key is the table.
        if (!stored.getLastKey().isEmpty()
            && stored.getLastKey().substring(1).startsWith(stream.toBytes())) {
          progress.clearLastKey().setHighIndex(stored.getLowIndex());
        }
      }
      if (!progress.build().equals(stored)) {
        putProgress(transaction, index.getId(), progress.build());
      }
    }
  }

  private static void createIndex(CommandContext context, StoreCommand edit, SearchIndex index) {
    HistoryTransaction transaction = context.transaction;
    StoredIndex existing =
        transaction.getMessage(Table.SEARCH_INDEXES, createKey(index), StoredIndex.parser());
    if (existing != null) {
      if (!existing.getIndex().getFieldsList().equals(index.getFieldsList())) {
        throw createRefusal(
            ErrorCode.CONFLICT,
            "Index %s of %s: expected its fields %s, found %s; use another name, or delete it first",
            index.getName(),
            index.getStreamType(),
            existing.getIndex().getFieldsList(),
            index.getFieldsList());
      }
      return;
    } else if (context.getCatalog().findApplicationOfType(index.getStreamType()) == null) {
      throw createRefusal(
          ErrorCode.NOT_FOUND,
          "Expected a deployed workflow type, found %s",
          index.getStreamType());
    } else if (listIndexes(transaction, "").size() >= MAX_INDEX_COUNT) {
      throw createRefusal(
          ErrorCode.LIMIT_EXCEEDED, "Expected at most %d indexes, found more", MAX_INDEX_COUNT);
    }
    EditRevisions.advanceRevision(context, edit, Table.SEARCH_INDEXES, createKey(index));
    // Commands of one log entry share its index.
    NavigableSet<Long> ids = listIds(transaction);
    long id = Math.max(context.logIndex, ids.isEmpty() ? 0 : ids.last() + 1);
    transaction.putValue(
        Table.SEARCH_INDEXES,
        createKey(index),
        StoredIndex.newBuilder().setIndex(index).setId(id).build().toByteString());
    notifyWorker(context);
  }

  private static void deleteIndex(CommandContext context, StoreCommand edit, SearchIndex index) {
    HistoryTransaction transaction = context.transaction;
    StoredIndex stored =
        transaction.getMessage(Table.SEARCH_INDEXES, createKey(index), StoredIndex.parser());
    if (stored != null) {
      EditRevisions.advanceRevision(context, edit, Table.SEARCH_INDEXES, createKey(index));
      transaction.deleteValue(Table.SEARCH_INDEXES, createKey(index));
      // The next revision fences a batch in flight.
      putProgress(
          transaction,
          stored.getId(),
          IndexProgress.newBuilder()
              .setRevision(getProgress(transaction, stored.getId()).getRevision() + 1)
              .setDeleted(true)
              .build());
      notifyWorker(context);
    }
  }

  /** Each batch was read after the one before it was stored, so no row goes back. */
  private static void writeBatch(CommandContext context, IndexBatch batch) {
    HistoryTransaction transaction = context.transaction;
    long id = batch.getIndex().getId();
    IndexProgress stored = getProgress(transaction, id);
    if (batch.getProgress().getRevision() != stored.getRevision() + 1
        || !listIds(transaction).contains(id)) {
      throw createRefusal(
          ErrorCode.CONFLICT,
          "Index %d: expected a batch with revision %d, found %d",
          id,
          stored.getRevision() + 1,
          batch.getProgress().getRevision());
    } else if (stored.getDeleted()) {
      removeRows(transaction, id);
      return;
    }
    for (IndexRow row : batch.getRowsList()) {
      StreamKey stream = new StreamKey(row.getStreamId());
      Refusals.checkStream(context.slots, stream);
      // A stream that was deleted after the batch's read must leave no row.
      if (transaction.getStreamState(stream) != null) {
        SearchRows.putRow(transaction, id, stream, row);
      }
    }
    putProgress(transaction, id, batch.getProgress());
  }

  private static void removeRows(HistoryTransaction transaction, long indexId) {
    ByteString prefix = SearchRows.startEntryKey(indexId, 0).build();
    List<StreamKey> streams = new ArrayList<>();
    boolean isComplete =
        transaction.scanPrefix(
            Table.SEARCH_ENTRIES,
            prefix,
            (key, _) ->
                streams.add(SearchRows.parseStream(key.substring(prefix.size())))
                    && streams.size() < MAX_REMOVED_COUNT);
    streams.forEach(stream -> SearchRows.deleteRow(transaction, indexId, stream));
    if (isComplete) {
      transaction.deleteValue(Table.SEARCH_PROGRESS, Keys.encodeLong(indexId));
    }
  }

  private static void putProgress(HistoryTransaction transaction, long id, IndexProgress progress) {
    transaction.putValue(Table.SEARCH_PROGRESS, Keys.encodeLong(id), progress.toByteString());
  }

  private static void notifyWorker(CommandContext context) {
    context.updateCatalog(catalog -> catalog.setConfigurationIndex(context.logIndex));
  }

  private static ByteString createKey(SearchIndex index) {
    return new KeyBuilder().addString(index.getStreamType()).addString(index.getName()).build();
  }
}
