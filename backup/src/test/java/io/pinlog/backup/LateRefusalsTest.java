package io.pinlog.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Delivery;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.FindRecordResponse;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StoreResponse;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.TableEntry;
import io.pinlog.core.history.Table;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LateRefusalsTest {
  @Test
  void selectsUncopiedRefusalsThatTheirSenderRecordsWithinTheCut() {
    Map<String, Long> logIndexes =
        Map.of("pinlog:1:signal:1:0", 5L, "pinlog:2:signal:2:0", 10L, "pinlog:3:signal:3:0", 11L);
    LateRefusals refusals =
        new LateRefusals(
            request -> {
              Response.Builder response = Response.newBuilder();
              FindRecordResponse.Builder found = response.getStoreBuilder().getFindRecordBuilder();
              Optional.ofNullable(
                      logIndexes.get(request.getStoreQuery().getFindRecord().getRequestId()))
                  .ifPresent(logIndex -> found.getRecordBuilder().setLogIndex(logIndex));
              return CompletableFuture.completedFuture(response.build());
            });
    refusals.addCopiedEntries(List.of(createEntry(1)));

    assertThat(
            refusals.selectEntries(
                List.of(createEntry(1), createEntry(2), createEntry(3), createEntry(4)), _ -> 10))
        .containsExactly(createEntry(2));
  }

  @Test
  void selectsRefusalsThatAResetRecordsWithinTheCut() {
    StreamRecord.Builder reset =
        StreamRecord.newBuilder().setKind(RecordKind.RESET).setPosition(3).setLogIndex(10);
    reset.addDecisionsBuilder().setKind(DecisionKind.CANCEL_TASK).setName("signal:2:0");
    assertRecordsSecondRefusal(reset, 3);
  }

  @Test
  void selectsARefusalThatHasTheRequestIdOfAnOperator() {
    assertRecordsSecondRefusal(
        StreamRecord.newBuilder()
            .setKind(RecordKind.SIGNAL_SENT)
            .setPosition(3)
            .setLogIndex(10)
            .setTaskId("signal:2:0")
            .setRequestId("cancel-1"),
        0);
  }

  private static void assertRecordsSecondRefusal(StreamRecord.Builder record, long pinPosition) {
    StreamHead head =
        StreamHead.newBuilder().setPinPosition(pinPosition).setNextPosition(4).build();
    LateRefusals refusals =
        new LateRefusals(
            request -> {
              StoreResponse.Builder response = StoreResponse.newBuilder();
              StoreQuery query = request.getStoreQuery();
              if (query.hasLoadStream()) {
                response.getLoadStreamBuilder().setHead(head);
              } else if (query.hasReadStream()) {
                ReadStreamResponse.Builder page = response.getReadStreamBuilder().setHead(head);
                LongStream.range(query.getReadStream().getFromPosition(), 3)
                    .forEach(position -> page.addRecordsBuilder().setPosition(position));
                page.addRecords(record);
              }
              return CompletableFuture.completedFuture(
                  Response.newBuilder().setStore(response).build());
            });
    List<TableEntry> entries = List.of(createEntry(1), createEntry(2));

    assertThat(refusals.selectEntries(entries, _ -> 9)).isEmpty();
    assertThat(refusals.selectEntries(entries, _ -> 10)).containsExactly(createEntry(2));
  }

  private static TableEntry createEntry(long position) {
    DeliveryId id = DeliveryId.newBuilder().setSenderId("account/1").setPosition(position).build();
    return TableEntry.newBuilder()
        .setTableId(Table.REFUSED_DELIVERIES.id())
        .setKey(id.toByteString())
        .setValue(Delivery.newBuilder().setId(id).build().toByteString())
        .build();
  }
}
