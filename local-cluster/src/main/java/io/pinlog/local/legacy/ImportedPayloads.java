package io.pinlog.local.legacy;

import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ReadChangesRequest;
import io.pinlog.api.v1.ReadChangesResponse;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamChange;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads the imported events of the claims whose stream IDs start with {@code streamPrefix}. */
record ImportedPayloads(StoreClient store, String streamPrefix) {
  List<Payload> readClaim(int claimId) {
    try {
      return store
          .scanRecords(streamPrefix + claimId, 0)
          .filter(record -> record.getKind() == RecordKind.IMPORTED)
          .map(StreamRecord::getPayload)
          .toList();
    } catch (PinlogException e) {
      if (e.getCode() == ErrorCode.NOT_FOUND) {
        return List.of();
      }
      throw e;
    }
  }

  /** Returns the events of all claims of a partition, which must not split, by claim ID. */
  Map<Integer, List<Payload>> readPartition(GroupInfo partition) {
    Map<Integer, List<Payload>> payloadsByClaim = new HashMap<>();
    ReadChangesRequest.Builder request =
        ReadChangesRequest.newBuilder()
            .setCursor(SubscriptionCursor.newBuilder().setSlots(partition.getSlots()))
            .addStreamTypes(StreamIds.getType(streamPrefix));
    ReadChangesResponse page;
    do {
      page = Futures.await(store.readChanges(request.build()));
      request.setCursor(page.getCursor());
      for (StreamChange change : page.getChangesList()) {
        if (change.getStreamId().startsWith(streamPrefix)
            && change.getRecord().getKind() == RecordKind.IMPORTED) {
          payloadsByClaim
              .computeIfAbsent(
                  Integer.parseInt(change.getStreamId().substring(streamPrefix.length())),
                  _ -> new ArrayList<>())
              .add(change.getRecord().getPayload());
        }
      }
    } while (!page.getCaughtUp());
    return payloadsByClaim;
  }
}
