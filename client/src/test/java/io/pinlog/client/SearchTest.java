package io.pinlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.PartitionSearch;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SearchRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SearchTest {
  private static final int PARTITION_COUNT = 8;

  /** The narrow condition has one entry, in the last partition. */
  @ParameterizedTest
  @CsvSource({"0, 9", "100, 1"})
  void narrowestFieldOfAllPartitionsOrdersTheMatches(int firstWideCount, int expectedProbeCount) {
    List<String> scannedFields = new ArrayList<>();
    List<Integer> probedGroupIds = new ArrayList<>();
    RequestExecutor executor =
        request -> {
          PartitionSearch search = request.getStoreQuery().getSearch().getSearch();
          Response.Builder response = Response.newBuilder();
          if (search.hasCursor()) {
            scannedFields.add(search.getCursor().getField());
          } else {
            int groupId = request.getGroupId();
            probedGroupIds.add(groupId);
            var matches = response.getStoreBuilder().getSearchBuilder().getMatchesBuilder();
            matches.addProbedCounts(groupId == 1 ? firstWideCount : 1);
            matches.addProbedCounts(groupId == PARTITION_COUNT ? 1 : 0);
            matches.getCursorBuilder().setField("wide");
          }
          return CompletableFuture.completedFuture(response.build());
        };
    int slotCount = Slots.COUNT / PARTITION_COUNT;
    List<GroupInfo> partitions =
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(
                index ->
                    GroupInfo.newBuilder()
                        .setGroupId(index + 1)
                        .setSlots(Slots.createRange(index * slotCount, (index + 1) * slotCount))
                        .build())
            .toList();
    SearchRequest request =
        SearchRequest.newBuilder()
            .setStreamType("order")
            .setWhere("wide > 1 AND narrow > 1")
            .build();

    new Search(executor, partitions, request).runSearch();

    assertThat(scannedFields).containsOnly("narrow");
    assertThat(probedGroupIds).hasSize(expectedProbeCount);
  }
}
