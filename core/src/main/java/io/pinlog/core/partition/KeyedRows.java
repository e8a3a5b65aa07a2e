package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.RowFragments;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.api.v1.ReadRowsQuery;
import io.pinlog.api.v1.RowFragment;
import io.pinlog.api.v1.RowsQuery;
import io.pinlog.api.v1.RowsResponse;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoredCheckpoint;
import io.pinlog.api.v1.WriteRowsCommand;
import io.pinlog.core.history.HistoryReader;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.Table;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The rows and checkpoints of keyed projections. A split gives each half the checkpoint and the
 * fragments of its slots, so both continue without reading a record again.
 */
final class KeyedRows {
  private KeyedRows() {}

  static void writeRows(CommandContext context, WriteRowsCommand command) {
    FeatureLevels.requireFourthLevel(context.featureLevel, "write_rows");
    Values.checkOwner(
        context, command.getApplication(), command.getOwner(), context.slots.getStart());
    ByteString stored = readCheckpoint(context.transaction, context.slots, command.getProjection());
    if (!stored.equals(command.getExpectedCheckpoint())) {
      if (stored.equals(command.getCheckpoint())) {
        return; // An earlier attempt has stored the command.
      }
      throw createRefusal(
          ErrorCode.CONFLICT,
          "Projection %s: expected the checkpoint that the writer has read, found another",
          command.getProjection());
    }
    for (RowFragment fragment : command.getFragmentsList()) {
      Slots.checkPartitionSlots(
          context.slots, Slots.createRange(fragment.getSlot(), fragment.getSlot() + 1));
    }
    String projection = command.getProjection();
    if (findSharedCheckpoint(context.transaction, projection) == null) {
      context.transaction.deleteValue(
          Table.VALUES, createUndividedCheckpointKey(context.slots, projection));
    }
    context.transaction.putValue(
        Table.PROJECTION_CHECKPOINTS,
        ByteString.copyFromUtf8(projection),
        StoredCheckpoint.newBuilder()
            .setApplication(command.getApplication())
            .setCheckpoint(command.getCheckpoint())
            .build()
            .toByteString());
    RowLayout layout = new RowLayout(projection, command.getRows(), context.slots);
    for (RowFragment fragment : command.getFragmentsList()) {
      if (fragment.hasValue()) {
        context.transaction.putValue(layout.table, layout.encodeKey(fragment), fragment.getValue());
      } else {
        context.transaction.deleteValue(layout.table, layout.encodeKey(fragment));
      }
    }
  }

  static RowsResponse answerQuery(
      HistoryReader reader, Catalog catalog, SlotRange slots, RowsQuery query) {
    RowsResponse.Builder response = RowsResponse.newBuilder();
    return switch (query.getOperationCase()) {
      case READ_ROWS -> readRows(reader, slots, query.getReadRows());
      case LIST_ARCHIVED_STREAMS ->
          response
              .setArchivedStreams(
                  ArchivedStreams.readPage(reader, catalog, query.getListArchivedStreams()))
              .build();
      case LIST_PROJECTIONS, OPERATION_NOT_SET ->
          response.addAllProjections(listNames(reader, query.getListProjections())).build();
    };
  }

  private static RowsResponse readRows(HistoryReader reader, SlotRange slots, ReadRowsQuery read) {
    RowsResponse.Builder response = RowsResponse.newBuilder();
    response.setCheckpoint(readCheckpoint(reader, slots, read.getProjection()));
    RowLayout layout = new RowLayout(read.getProjection(), read.getRows(), slots);
    if (read.getLookupsCount() > 0) {
      lookUpFragments(reader, slots, layout, read, response);
    } else if (read.hasRows()) {
      scanFragments(reader, layout, read, response);
    }
    return response.build();
  }

  /**
   * Returns false if a split would lose what deleted streams have contributed to undivided rows.
   */
  static boolean canSplit(HistoryReader reader, Catalog catalog) {
    return catalog.getStored().getApplicationsList().stream()
        .flatMap(
            application -> application.getDeploymentsList().getLast().getProjectionsList().stream())
        .filter(projection -> projection.getJdbcSecret().isEmpty())
        .allMatch(projection -> canSplit(reader, projection));
  }

  private static boolean canSplit(HistoryReader reader, ProjectionManifest projection) {
    // Both halves compute undivided rows again, from the remaining records.
    return projection.getForgetsDeletedStreams()
        || RetentionTables.getType(reader, projection.getStreamType()).getLastDeletionIndex() == 0
        || (findSharedCheckpoint(reader, projection.getName()) != null
            && !hasUndividedRows(reader, projection.getName()));
  }

  private static boolean hasUndividedRows(HistoryReader reader, String projection) {
    return !reader.scanPrefix(
        Table.VALUES,
        new KeyBuilder().addString(RowFragments.getUndividedTable(projection)).build(),
        (_, _) -> false);
  }

  private static void lookUpFragments(
      HistoryReader reader,
      SlotRange slots,
      RowLayout layout,
      ReadRowsQuery query,
      RowsResponse.Builder response) {
    PageLimit limit = new PageLimit(Integer.MAX_VALUE);
    for (RowFragment lookup : query.getLookupsList()) {
      Slots.checkPartitionSlots(slots, Slots.createRange(lookup.getSlot(), lookup.getSlot() + 1));
      ByteString value = reader.getValue(layout.table, layout.encodeKey(lookup));
      if (value != null && !tryAddFragment(response, limit, lookup.toBuilder(), value)) {
        return;
      }
    }
  }

  private static void scanFragments(
      HistoryReader reader, RowLayout layout, ReadRowsQuery query, RowsResponse.Builder response) {
    PageLimit byteLimit = new PageLimit(Integer.MAX_VALUE);
    PageLimit keyLimit =
        new PageLimit(query.getMaxKeyCount() == 0 ? Integer.MAX_VALUE : query.getMaxKeyCount());
    reader.scanRange(
        layout.table,
        layout.encodeKey(query.getStart()),
        query.getIsSingleKey()
            ? Keys.getSuccessor(
                layout.encodeKey(query.getStart().toBuilder().setSlot(Slots.COUNT).build()))
            : Keys.getPrefixEnd(layout.prefix),
        (key, value) -> {
          RowFragment.Builder fragment = layout.decodeKey(key);
          int count = response.getFragmentsCount();
          boolean isNewKey =
              count == 0
                  || !response.getFragments(count - 1).getKeyBytes().equals(fragment.getKeyBytes());
          if (isNewKey && !keyLimit.tryAddBytes(0)) {
            response.setNext(fragment);
            return false;
          }
          return tryAddFragment(response, byteLimit, fragment, value);
        });
  }

  private static boolean tryAddFragment(
      RowsResponse.Builder response, PageLimit limit, RowFragment.Builder key, ByteString value) {
    RowFragment fragment = key.setValue(value).build();
    boolean fits = limit.tryAdd(fragment);
    if (fits) {
      response.addFragments(fragment);
    } else {
      response.setNext(key.clearValue());
    }
    return fits;
  }

  private static Set<String> listNames(HistoryReader reader, String application) {
    Set<String> names = new TreeSet<>();
    ByteString prefix = new KeyBuilder().addString(RowFragments.getNameTable(application)).build();
    reader.scanPrefix(
        Table.VALUES,
        prefix,
        (key, _) -> {
          names.add(key.substring(prefix.size() + Short.BYTES).toStringUtf8());
          return true;
        });
    reader.scanPrefix(
        Table.PROJECTION_CHECKPOINTS,
        ByteString.EMPTY,
        (key, value) -> {
          // The name may have passed to another application.
          if (StoredMessages.parseMessage(StoredCheckpoint.parser(), value)
              .getApplication()
              .equals(application)) {
            names.add(key.toStringUtf8());
          } else {
            names.remove(key.toStringUtf8());
          }
          return true;
        });
    return names;
  }

  private static ByteString readCheckpoint(
      HistoryReader reader, SlotRange slots, String projection) {
    StoredCheckpoint shared = findSharedCheckpoint(reader, projection);
    return shared != null
        ? shared.getCheckpoint()
        : Objects.requireNonNullElse(
            reader.getValue(Table.VALUES, createUndividedCheckpointKey(slots, projection)),
            ByteString.EMPTY);
  }

  private static @Nullable StoredCheckpoint findSharedCheckpoint(
      HistoryReader reader, String projection) {
    return reader.getMessage(
        Table.PROJECTION_CHECKPOINTS,
        ByteString.copyFromUtf8(projection),
        StoredCheckpoint.parser());
  }

  private static ByteString createUndividedCheckpointKey(SlotRange slots, String projection) {
    return Values.createKey(
        RowFragments.getUndividedTable(projection),
        RowFragments.createCheckpointEntry(slots).build());
  }
}
