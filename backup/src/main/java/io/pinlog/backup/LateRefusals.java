package io.pinlog.backup;

import static io.pinlog.client.Futures.await;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deliveries;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FindRecordRequest;
import io.pinlog.api.v1.FindRecordResponse;
import io.pinlog.api.v1.TableEntry;
import io.pinlog.client.StoreClient;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.Table;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;

/**
 * Finds the refused deliveries that a backup's copy of the table lacks. That copy precedes the cut,
 * so a sender can record a later refusal before the cut. Thread-safe.
 */
final class LateRefusals {
  private final StoreClient store;
  private final Set<ByteString> copiedKeys = ConcurrentHashMap.newKeySet();

  LateRefusals(RequestExecutor executor) {
    store = new StoreClient(executor);
  }

  void addCopiedEntries(List<TableEntry> entries) {
    entries.stream()
        .filter(LateRefusals::isRefusal)
        .map(TableEntry::getKey)
        .forEach(copiedKeys::add);
  }

  /**
   * Returns the uncopied refusals that their senders record within the cut. Any other must be
   * omitted: after a restore, its ID may denote another signal.
   */
  List<TableEntry> selectEntries(
      List<TableEntry> entries, ToLongFunction<String> cutIndexByStreamId) {
    return entries.stream()
        .filter(entry -> isRefusal(entry) && !copiedKeys.contains(entry.getKey()))
        .filter(
            entry ->
                isRecorded(
                    StoredMessages.parseMessage(Delivery.parser(), entry.getValue()).getId(),
                    cutIndexByStreamId))
        .toList();
  }

  /** A sender that has been deleted needs no refusal: the final cut has its tombstone. */
  private boolean isRecorded(DeliveryId id, ToLongFunction<String> cutIndexByStreamId) {
    try {
      return hasOutcome(id, cutIndexByStreamId);
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.STREAM_DELETED) {
        throw e;
      }
      return false;
    }
  }

  private boolean hasOutcome(DeliveryId id, ToLongFunction<String> cutIndexByStreamId) {
    FindRecordResponse outcome =
        await(
            store.findRecord(
                FindRecordRequest.newBuilder()
                    .setStreamId(id.getSenderId())
                    .setRequestId(Deliveries.createOutcomeRequestId(id))
                    .build()));
    long cutIndex = cutIndexByStreamId.applyAsLong(id.getSenderId());
    if (outcome.hasRecord()) {
      return outcome.getRecord().getLogIndex() <= cutIndex;
    }
    // A reset and cancel-task record a refusal under the operator's request ID.
    String taskId = Tasks.SIGNAL_ID_PREFIX + Deliveries.formatId(id);
    return store
        .scanRecords(id.getSenderId(), id.getPosition())
        .takeWhile(record -> record.getLogIndex() <= cutIndex)
        .anyMatch(
            record ->
                record.getTaskId().equals(taskId)
                    || Deliveries.listCancelledIds(id.getSenderId(), record).contains(id));
  }

  private static boolean isRefusal(TableEntry entry) {
    return entry.getTableId() == Table.REFUSED_DELIVERIES.id();
  }
}
