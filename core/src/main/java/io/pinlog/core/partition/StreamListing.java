package io.pinlog.core.partition;

import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.ListStreamsResponse;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.api.v1.StoredStream;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StreamKey;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** Builds one page of stream heads. The cursor is the key of the next stream to examine. */
final class StreamListing {
  /** Bounds the work of a page whose filter matches few streams. */
  private static final int MAX_EXAMINED_COUNT = 16_384;

  private final ListStreamsRequest request;
  private final String typePrefix;
  private final Set<Integer> logicVersions;
  private final Set<Integer> statuses;
  private final PageLimit limit;
  private final ListStreamsResponse.Builder response = ListStreamsResponse.newBuilder();
  private int examinedCount;

  StreamListing(ListStreamsRequest request) {
    this.request = request;
    this.typePrefix = request.getStreamType().isEmpty() ? "" : request.getStreamType() + "/";
    this.logicVersions = Set.copyOf(request.getLogicVersionsList());
    this.statuses = Set.copyOf(request.getStatusesValueList());
    this.limit = new PageLimit(request.getMaxStreamCount());
  }

  ListStreamsResponse readPage(HistoryView view) {
    SlotRange slots = request.hasSlots() ? request.getSlots() : Slots.ALL;
    ByteString startKey =
        Collections.max(
            List.of(Keys.encodeSlot(slots.getStart()), request.getCursor()),
            ByteString.unsignedLexicographicalComparator());
    view.scanStreams(
        startKey, Keys.encodeSlot(slots.getEnd()), stream -> visitStream(view, stream));
    return response.build();
  }

  private boolean visitStream(HistoryView view, StoredStream stream) {
    StreamHead head = stream.getHead();
    boolean matching = matchesStream(view, stream);
    if (examinedCount++ == MAX_EXAMINED_COUNT || (matching && !limit.tryAdd(head))) {
      response.setCursor(new StreamKey(head.getStreamId()).toBytes());
      return false;
    }
    if (matching) {
      response.addHeads(head);
    }
    return true;
  }

  boolean matchesStream(HistoryView view, StoredStream stream) {
    return matchesFilter(stream)
        && (!request.getFailingOnly() || TaskListing.hasFailingTask(view, stream));
  }

  private boolean matchesFilter(StoredStream stream) {
    StreamHead head = stream.getHead();
    return head.getNextPosition() >= request.getMinRecordCount()
        && head.getStreamId().startsWith(typePrefix)
        && head.getStreamId().startsWith(request.getStreamIdPrefix())
        && (logicVersions.isEmpty() || logicVersions.contains(head.getPin().getLogicVersion()))
        && (statuses.isEmpty() || statuses.contains(head.getStatusValue()))
        && (!request.getParkedOnly() || head.hasParking())
        && (!request.getImportedOnly() || stream.getLastKind() == RecordKind.IMPORTED);
  }
}
