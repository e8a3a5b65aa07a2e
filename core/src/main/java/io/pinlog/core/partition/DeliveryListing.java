package io.pinlog.core.partition;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deliveries;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.TaskKind;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.ListDeliveriesRequest;
import io.pinlog.api.v1.ListDeliveriesResponse;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.Task;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** Builds one page of deliveries. The cursor is the next key to examine, in any partition. */
final class DeliveryListing {
  /** Bounds the work of a page whose filter matches few entries. */
  private static final int MAX_EXAMINED_BYTES = 4 << 20;

  private final ListDeliveriesRequest request;
  private final PageLimit limit;
  private final ListDeliveriesResponse.Builder response = ListDeliveriesResponse.newBuilder();
  private long examinedBytes;

  DeliveryListing(ListDeliveriesRequest request) {
    this.request = request;
    this.limit = new PageLimit(request.getMaxDeliveryCount());
  }

  ListDeliveriesResponse readPage(HistoryView view, SlotRange slots) {
    StreamKey stream = Deliveries.findListedStreamId(request).map(StreamKey::new).orElse(null);
    ByteString prefix = stream == null ? ByteString.EMPTY : stream.toBytes();
    if (stream != null && request.getRefused()) {
      if (!request.getCursor().isEmpty() && !request.getCursor().startsWith(prefix)) {
        prefix = ByteString.EMPTY;
      } else if (view.getTombstone(stream) != null) {
        // Its senders store its refusals, so the listing continues through all partitions.
        return response.setCursor(Keys.encodeSlot(0)).build();
      }
    }
    boolean complete =
        view.scanRange(
            request.getRefused() ? Table.REFUSED_DELIVERIES : Table.TASKS,
            Collections.max(
                List.of(prefix, request.getCursor()),
                ByteString.unsignedLexicographicalComparator()),
            Keys.getPrefixEnd(prefix),
            this::visitEntry);
    if (complete && prefix.isEmpty() && slots.getEnd() < Slots.COUNT) {
      response.setCursor(Keys.encodeSlot(slots.getEnd()));
    }
    return response.build();
  }

  private boolean visitEntry(ByteString key, ByteString value) {
    Optional<Delivery> match =
        parseDelivery(value)
            .filter(delivery -> matchesFilter(delivery.getId().getSenderId(), request.getSender()))
            .filter(delivery -> matchesFilter(delivery.getReceiverId(), request.getReceiver()));
    if (examinedBytes >= MAX_EXAMINED_BYTES || (match.isPresent() && !limit.tryAdd(match.get()))) {
      response.setCursor(key);
      return false;
    }
    examinedBytes += value.size();
    match.ifPresent(response::addDeliveries);
    return true;
  }

  private Optional<Delivery> parseDelivery(ByteString value) {
    return request.getRefused()
        ? Optional.of(StoredMessages.parseMessage(Delivery.parser(), value))
        : Optional.of(StoredMessages.parseMessage(Task.parser(), value))
            .filter(task -> TaskKind.findKind(task.getDecision().getKind()) == TaskKind.SIGNAL)
            .map(Deliveries::fromTask);
  }

  private static boolean matchesFilter(String streamId, String filter) {
    return filter.isEmpty()
        || filter.equals(streamId)
        || filter.equals(StreamIds.getType(streamId));
  }
}
