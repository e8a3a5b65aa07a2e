package io.pinlog.core.partition;

import com.google.protobuf.ByteString;
import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ClosedStreamCursor;
import io.pinlog.api.v1.ClosedStreamSource;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.IndexStreamsCommand;
import io.pinlog.api.v1.InspectionPage;
import io.pinlog.api.v1.ListClosedStreamsRequest;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StreamInspection;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamState;
import io.pinlog.api.v1.StreamStateOrBuilder;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.Tombstone;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.StreamStates;
import io.pinlog.core.history.Table;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Maintains the index of closed workflows by type and close time, and lists them. Finding the
 * expired workflows therefore reads no others.
 */
final class ClosedStreams {
  private static final int PAGE_STREAM_COUNT = 256;
  private static final int MAX_EXAMINED_COUNT = 4096;
  private static final int PAGE_DELIVERY_COUNT = 64;

  private final HistoryView view;
  private final Catalog catalog;
  private final SlotRange slots;
  private final PageLimit limit = new PageLimit(PAGE_STREAM_COUNT);
  private final InspectionPage.Builder page = InspectionPage.newBuilder();
  private int examinedCount;

  /** Creates the reader of one page. */
  ClosedStreams(HistoryView view, Catalog catalog, SlotRange slots) {
    this.slots = slots;
    this.view = view;
    this.catalog = catalog;
  }

  static void addToIndex(
      HistoryTransaction transaction,
      StreamKey stream,
      StreamState.Builder state,
      long closeTimeMs,
      long lastLogIndex) {
    state.setCloseTimeMs(Math.max(1, closeTimeMs)).setLastLogIndex(lastLogIndex);
    transaction.putValue(Table.CLOSE_TIMES, createKey(stream, state), ByteString.EMPTY);
  }

  static void removeFromIndex(
      HistoryTransaction transaction, StreamKey stream, StreamState.Builder state) {
    if (state.getCloseTimeMs() > 0) {
      transaction.deleteValue(Table.CLOSE_TIMES, createKey(stream, state));
      state.clearCloseTimeMs().clearLastLogIndex();
    }
  }

  /** Skips a stream that has changed since the listing, because its append has indexed it. */
  static void indexStreams(CommandContext context, IndexStreamsCommand command) {
    HistoryTransaction transaction = context.transaction;
    InspectionPage page = command.getPage();
    for (StreamInspection closed : page.getStreamsList()) {
      StreamKey stream = new StreamKey(closed.getHead().getStreamId());
      Refusals.checkStream(context.slots, stream);
      StreamState.Builder state =
          StreamStates.parseMutableState(transaction.getStreamState(stream));
      if (state.getCloseTimeMs() == 0
          && state.getNextPosition() == closed.getHead().getNextPosition()) {
        addToIndex(transaction, stream, state, closed.getCloseTimeMs(), closed.getLastLogIndex());
        transaction.putStreamState(stream, state.build().toByteString());
      }
    }
    RetentionTables.updateType(
        transaction,
        command.getStreamType(),
        type ->
            type.setIndexed(type.getIndexed() || !page.hasNext())
                .setNextUnindexedId(page.getNext().getStreamId()));
  }

  /** Restarts each indexing whose cursor holds the ID of one of {@code deletedStreams}. */
  static void rewindCursors(HistoryTransaction transaction, List<StreamKey> deletedStreams) {
    // A cursor passes the streams of every type.
    RetentionTables.readTypes(transaction)
        .forEach(
            (streamType, stored) -> {
              String cursor = stored.getNextUnindexedId();
              if (!cursor.isEmpty() && deletedStreams.contains(new StreamKey(cursor))) {
                RetentionTables.updateType(
                    transaction, streamType, type -> type.clearNextUnindexedId());
              }
            });
  }

  InspectionPage inspectStream(StreamKey stream, String afterSenderId) {
    return page.addStreams(createInspection(stream, view.getStreamState(stream), afterSenderId))
        .build();
  }

  InspectionPage listStreams(ListClosedStreamsRequest request) {
    String type = request.getStreamType();
    if (catalog.findApplicationOfType(type) == null) {
      throw RetentionPolicies.createUnknownTypeError(type);
    }
    ClosedStreamCursor start = request.getStart();
    if (request.getSource() == ClosedStreamSource.CLOSE_TIME_INDEX) {
      view.scanRange(
          Table.CLOSE_TIMES,
          RetentionTables.createKey(type, start.getCloseTimeMs(), start.getStreamId()),
          Keys.getPrefixEnd(
              RetentionTables.createKey(
                  type, Math.max(start.getCloseTimeMs(), request.getMaxCloseTimeMs()), "")),
          (key, _) -> {
            StreamKey stream = new StreamKey(RetentionTables.decodeStreamId(type, key));
            return offerStream(request, stream, view.getStreamState(stream));
          });
    } else {
      view.scanStreamStates(
          start.getStreamId().isEmpty()
              ? ByteString.EMPTY
              : new StreamKey(start.getStreamId()).toBytes(),
          null,
          (key, state) -> examineHead(request, Keys.decodeStreamId(key), state));
    }
    return page.build();
  }

  private boolean examineHead(
      ListClosedStreamsRequest request, String streamId, ByteString stateBytes) {
    if (examinedCount++ == MAX_EXAMINED_COUNT) {
      page.getNextBuilder().setStreamId(streamId);
      return false;
    }
    StreamState state = StreamStates.parseState(stateBytes);
    return state.getStatus() == StreamStatus.STREAM_OPEN
        || !StreamIds.getType(streamId).equals(request.getStreamType())
        || (request.getSource() == ClosedStreamSource.UNINDEXED_HEADS && state.getCloseTimeMs() > 0)
        || offerStream(request, new StreamKey(streamId), stateBytes);
  }

  /** Returns false if the page is full. */
  private boolean offerStream(
      ListClosedStreamsRequest request, StreamKey stream, @Nullable ByteString stateBytes) {
    StreamInspection inspection = createInspection(stream, stateBytes, "");
    if (inspection.getCloseTimeMs() > request.getMaxCloseTimeMs()) {
      return true;
    } else if (limit.tryAdd(inspection)) {
      page.addStreams(inspection);
      return true;
    }
    page.getNextBuilder()
        .setStreamId(stream.getStreamId())
        .setCloseTimeMs(inspection.getCloseTimeMs());
    return false;
  }

  private StreamInspection createInspection(
      StreamKey stream, @Nullable ByteString stateBytes, String afterSenderId) {
    StreamState state = StreamStates.parseState(stateBytes);
    StreamInspection.Builder inspection =
        StreamInspection.newBuilder()
            .setHead(StreamStates.decodeState(stream.getStreamId(), stateBytes).getHead())
            .setWorkflow(catalog.findApplicationOfType(stream.getStreamType()) != null)
            .setCloseTimeMs(state.getCloseTimeMs())
            .setLastLogIndex(state.getLastLogIndex());
    catalog.getWriteAccess(stream, state.getOwnership()).fences().stream()
        .map(fence -> fence.getSlots().getStart())
        .filter(slot -> !Slots.containsSlot(slots, slot))
        .forEach(inspection::setBucketSlot);
    Tombstone tombstone = stateBytes == null ? StreamDeletion.findTombstone(view, stream) : null;
    if (tombstone != null) {
      return inspection.setTombstone(tombstone).build();
    }
    Optional.ofNullable(StreamDeletion.findRefusal(view, catalog, stream, state))
        .ifPresent(inspection::setRefusal);
    if (state.getStatus() != StreamStatus.STREAM_OPEN && state.getCloseTimeMs() == 0) {
      // It closed at feature level 1, no later than its last record.
      StreamRecord last = view.getRecord(stream, state.getNextPosition() - 1);
      inspection.setCloseTimeMs(last.getTimeMs()).setLastLogIndex(last.getLogIndex());
    }
    List<DeliveryId> deliveries =
        DeliveryOutcomes.listLastApplied(view, stream, afterSenderId, PAGE_DELIVERY_COUNT);
    return inspection
        .addAllLastDeliveries(deliveries)
        .setHasMoreDeliveries(deliveries.size() == PAGE_DELIVERY_COUNT)
        .build();
  }

  private static ByteString createKey(StreamKey stream, StreamStateOrBuilder state) {
    return RetentionTables.createKey(
        stream.getStreamType(), state.getCloseTimeMs(), stream.getStreamId());
  }
}
