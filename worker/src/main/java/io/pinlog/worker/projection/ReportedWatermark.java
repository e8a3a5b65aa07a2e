package io.pinlog.worker.projection;

import static io.pinlog.client.Futures.await;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.KeyValue;
import io.pinlog.api.v1.ReadValuesRequest;
import io.pinlog.api.v1.ReportedTables;
import io.pinlog.api.v1.WriteValuesRequest;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.extension.WorkerContext;
import io.pinlog.worker.ownership.OwnedApplication;
import java.util.List;
import java.util.Optional;

/**
 * A copy of a JDBC projection's watermark in the partition. No status exceeds it, so a new owner
 * that cannot reach the database reports no less than its predecessor. Thread-safe; blocks.
 */
final class ReportedWatermark {
  private static final String TABLE = "projection-watermarks";

  /** {@code tables} is empty if release 0.2.0 or earlier wrote the report. */
  record Report(long watermark, ReportedTables tables) {}

  private final StoreClient store;
  private final WorkerContext context;
  private final OwnedApplication ownership;
  private final String name;

  ReportedWatermark(
      StoreClient store, WorkerContext context, OwnedApplication ownership, String name) {
    this.store = store;
    this.context = context;
    this.ownership = ownership;
    this.name = name;
  }

  /** The new half of a split has the last watermark that an ancestor reported for all its slots. */
  Optional<Report> readReport() {
    int firstSlot = ownership.slots().getStart();
    Optional<Report> watermark = readEntry(store, ownership.groupId(), createKey(firstSlot, name));
    if (watermark.isPresent() || firstSlot == 0) {
      return watermark;
    }
    List<GroupInfo> partitions = await(new ClusterClient(context.getExecutor()).listPartitions());
    StoreClient clusterStore = new StoreClient(context.getExecutor());
    for (int slotCount = 2 * Slots.countSlots(ownership.slots());
        slotCount <= Slots.COUNT && watermark.isEmpty();
        slotCount *= 2) {
      int start = firstSlot - firstSlot % slotCount;
      for (GroupInfo partition : partitions) {
        if (partition.getSlots().getStart() == start) {
          watermark =
              readEntry(clusterStore, partition.getGroupId(), createRangeKey(start, slotCount));
        }
      }
    }
    return watermark;
  }

  private KeyValue.Builder createRangeKey(int firstSlot, int slotCount) {
    return createKey(firstSlot, name + "/" + slotCount);
  }

  private static KeyValue.Builder createKey(int slot, String key) {
    return KeyValue.newBuilder().setSlot(slot).setKey(ByteString.copyFromUtf8(key));
  }

  private static Optional<Report> readEntry(StoreClient store, int groupId, KeyValue.Builder key) {
    return readValue(store, groupId, key).map(ReportedWatermark::parseReport);
  }

  private static Optional<ByteString> readValue(
      StoreClient store, int groupId, KeyValue.Builder key) {
    ReadValuesRequest request = ReadValuesRequest.newBuilder().setTable(TABLE).addKeys(key).build();
    return await(store.readValues(groupId, request)).getEntriesList().stream()
        .map(KeyValue::getValue)
        .findFirst();
  }

  /** Releases up to 0.2.0 write and read only the first eight bytes. */
  private static Report parseReport(ByteString value) {
    try {
      ReportedTables tables = ReportedTables.parseFrom(value.substring(Long.BYTES));
      return new Report(Longs.fromByteArray(value.toByteArray()), tables);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("Cannot parse a reported watermark", e);
    }
  }

  /** Returns 0 if no watermark was reported. */
  long readWatermark() {
    return readReport().map(Report::watermark).orElse(0L);
  }

  /** Tells later owners that the watermark confirms no record, until the next report. */
  void markReplaced() {
    readReport()
        .filter(report -> !report.tables().getIsReplaced())
        .ifPresent(
            report ->
                writeReport(
                    new Report(
                        report.watermark(),
                        report.tables().toBuilder().setIsReplaced(true).build())));
  }

  void writeReport(Report report) {
    int firstSlot = ownership.slots().getStart();
    ByteString value =
        ByteString.copyFrom(Longs.toByteArray(report.watermark()))
            .concat(report.tables().toByteString());
    List<KeyValue.Builder> keys =
        List.of(
            createKey(firstSlot, name),
            createRangeKey(firstSlot, Slots.countSlots(ownership.slots())));
    WriteValuesRequest.Builder write =
        WriteValuesRequest.newBuilder()
            .setApplication(ownership.deployment().getApplication())
            .setOwner(context.getOwner())
            .setTable(TABLE);
    keys.forEach(key -> write.addEntries(key.clone().setValue(value)));
    try {
      await(store.writeValues(ownership.groupId(), write.build()));
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.DISK_FULL) {
        throw e;
      }
      // A full disk admits a write that names the values that it replaces.
      for (KeyValue.Builder key : keys) {
        readValue(store, ownership.groupId(), key)
            .ifPresent(stored -> write.addExpectedEntries(key.clone().setValue(stored)));
      }
      await(store.writeValues(ownership.groupId(), write.build()));
    }
  }
}
