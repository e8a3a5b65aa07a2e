package io.pinlog.worker.projection;

import static io.pinlog.client.Futures.await;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.pinlog.api.v1.KeyValue;
import io.pinlog.api.v1.ReadValuesRequest;
import io.pinlog.api.v1.WriteValuesRequest;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.ownership.OwnedApplication;
import java.util.OptionalLong;

/**
 * A copy of a JDBC projection's watermark in the partition. No status exceeds it, so a new owner
 * that cannot reach the database reports no less than its predecessor. Thread-safe; blocks.
 */
final class ReportedWatermark {
  private static final String TABLE = "projection-watermarks";

  private final StoreClient store;
  private final String owner;
  private final OwnedApplication ownership;
  private final KeyValue key;

  ReportedWatermark(StoreClient store, String owner, OwnedApplication ownership, String name) {
    this.store = store;
    this.owner = owner;
    this.ownership = ownership;
    key =
        KeyValue.newBuilder()
            .setSlot(ownership.slots().getStart())
            .setKey(ByteString.copyFromUtf8(name))
            .build();
  }

  OptionalLong readWatermark() {
    ReadValuesRequest request = ReadValuesRequest.newBuilder().setTable(TABLE).addKeys(key).build();
    return await(store.readValues(ownership.groupId(), request)).getEntriesList().stream()
        .mapToLong(entry -> Longs.fromByteArray(entry.getValue().toByteArray()))
        .findFirst();
  }

  void writeWatermark(long watermark) {
    await(
        store.writeValues(
            ownership.groupId(),
            WriteValuesRequest.newBuilder()
                .setApplication(ownership.deployment().getApplication())
                .setOwner(owner)
                .setTable(TABLE)
                .addEntries(
                    key.toBuilder().setValue(ByteString.copyFrom(Longs.toByteArray(watermark))))
                .build()));
  }
}
