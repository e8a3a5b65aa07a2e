package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.core.history.HistoryView;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Serves subscription pages. The partition keeps no state for a subscriber. */
final class Subscriptions {
  private Subscriptions() {}

  static ReadChangesResponse readChanges(
      HistoryView view, SlotRange partitionSlots, ReadChangesRequest request) {
    SubscriptionCursor cursor =
        request.getCursor().hasSlots()
            ? request.getCursor()
            : request.getCursor().toBuilder().setSlots(partitionSlots).build();
    Refusals.checkSlots(partitionSlots, cursor.getSlots());
    if (cursor.getLowIndex() > view.getAppliedIndex()) {
      throw createRefusal(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a subscription watermark of at most the applied index %d, found %d",
          view.getAppliedIndex(),
          cursor.getLowIndex());
    }
    Set<String> streamTypes = Set.copyOf(request.getStreamTypesList());
    PageLimit limit = new PageLimit(request.getMaxRecordCount());
    List<StreamChange> changes = new ArrayList<>();
    SubscriptionCursor next =
        view.scanChanges(
            cursor,
            streamId -> streamTypes.isEmpty() || streamTypes.contains(StreamIds.getType(streamId)),
            change -> limit.tryAdd(change) && changes.add(change));
    return ReadChangesResponse.newBuilder()
        .addAllChanges(changes)
        .setCursor(next)
        .setCaughtUp(next.getLowIndex() == view.getAppliedIndex())
        .build();
  }
}
