package io.pinlog.client;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.ProjectionRow;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SlotRange;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ProjectionClientTest {
  private static final int PARTITION_COUNT = 16;
  private static final List<String> KEYS = List.of("a", "b", "c");
  private static final ByteString PADDING = ByteString.copyFrom(new byte[1 << 20]);

  @Test
  void mergesSharesThatExceedOneRequest() {
    List<ProjectionRow> rows =
        await(new ProjectionClient(this::executeRequest).listRows("totals", null, 10))
            .getRowsList();

    assertThat(rows.stream().map(ProjectionRow::getKey).toList()).isEqualTo(KEYS);
    assertThat(rows.stream().map(ProjectionClientTest::getCount).toList())
        .containsOnly(PARTITION_COUNT);
  }

  /** Each partition has a count of 1 for each key, and a merge adds the counts. */
  private CompletableFuture<Response> executeRequest(Request request) {
    assertThat(request.getSerializedSize()).isLessThan(Protocol.MAX_MESSAGE_BYTES);
    Response.Builder response = Response.newBuilder();
    if (request.hasCluster()) {
      for (int groupId = 1; groupId <= PARTITION_COUNT; groupId++) {
        response
            .getClusterBuilder()
            .getClusterMapBuilder()
            .addGroupsBuilder()
            .setGroupId(groupId)
            .setSlots(getSlots(groupId));
      }
      return CompletableFuture.completedFuture(response.build());
    }
    Map<String, Integer> counts = new TreeMap<>();
    for (ProjectionRow row : request.getProjection().getMergeRows().getRowsList()) {
      counts.merge(row.getKey(), getCount(row), Integer::sum);
    }
    if (request.getProjection().hasListRows()) {
      KEYS.forEach(key -> counts.put(key, 1));
    }
    ProjectionResponse.Builder page =
        response.getProjectionBuilder().setVersion(1).setSlots(getSlots(request.getGroupId()));
    counts.forEach(
        (key, count) ->
            page.setGroupId(request.getGroupId())
                .addRowsBuilder()
                .setKey(key)
                .setValue(ByteString.copyFrom(new byte[] {count.byteValue()}).concat(PADDING)));
    return CompletableFuture.completedFuture(response.build());
  }

  private static int getCount(ProjectionRow row) {
    return row.getValue().byteAt(0);
  }

  private static SlotRange getSlots(int groupId) {
    int slotCount = Slots.COUNT / PARTITION_COUNT;
    return Slots.createRange((groupId - 1) * slotCount, groupId * slotCount);
  }
}
