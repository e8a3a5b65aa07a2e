package io.pinlog.client;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.PartitionMatches;
import io.pinlog.api.v1.PartitionSearch;
import io.pinlog.api.v1.ProjectionRequest;
import io.pinlog.api.v1.ProjectionResponse;
import io.pinlog.api.v1.ProjectionRow;
import io.pinlog.api.v1.ProjectionView;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SearchRequest;
import io.pinlog.api.v1.SearchResponse;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares row listings and searches with a model, and counts what they read. */
class ListingTest {
  private static final int MAX_PAGE_BYTES = 1 << 20;

  enum Distribution {
    HASHED,
    CONSECUTIVE,
    SHARED
  }

  private final List<GroupInfo> partitions = new ArrayList<>();
  private final List<NavigableSet<String>> keysByPartition = new ArrayList<>();
  private final Map<String, String> expectedRows = new TreeMap<>();
  private final Queue<Runnable> pendingResponses = new ArrayDeque<>();
  private String padding = "";
  private long readItemCount;
  private long pendingBytes;
  private long maxPendingBytes;

  @ParameterizedTest
  @EnumSource(Distribution.class)
  void everyPageOfRowsIsFullAndMergedInOrder(Distribution distribution) {
    for (int partitionCount : List.of(1, 16, 32, 128)) {
      createKeys(partitionCount, 600, distribution);
      for (int limit : List.of(7, 100, 599, 600, 10_000)) {
        Map<String, String> rows = new TreeMap<>();
        ProjectionView page = null;
        do {
          page = listRows(page == null ? null : page.getNextKey(), limit);
          assertThat(page.getPartitionsCount()).isEqualTo(partitionCount);
          assertThat(page.getRowsCount()).isEqualTo(Math.min(limit, 600 - rows.size()));
          page.getRowsList().forEach(row -> rows.put(row.getKey(), row.getValue().toStringUtf8()));
        } while (page.hasNextKey());
        assertThat(rows).isEqualTo(expectedRows);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(
      value = Distribution.class,
      names = {"HASHED", "CONSECUTIVE"})
  void everyPageOfASearchIsFullAndInOrder(Distribution distribution) {
    for (int partitionCount : List.of(1, 16, 32, 128)) {
      createKeys(partitionCount, 3000, distribution);
      for (int limit : List.of(7, 100, 2999, 3000, 10_000)) {
        List<String> streamIds = new ArrayList<>();
        SearchResponse page = SearchResponse.getDefaultInstance();
        do {
          page = searchWorkflows(page.getCursor(), limit);
          assertThat(page.getHeadsCount()).isPositive();
          assertThat(page.getHeadsCount()).isEqualTo(Math.min(limit, 3000 - streamIds.size()));
          page.getHeadsList().forEach(head -> streamIds.add(head.getStreamId()));
        } while (!page.getCursor().isEmpty());
        assertThat(streamIds).isEqualTo(List.copyOf(expectedRows.keySet()));
      }
    }
  }

  /** Asking every partition for the limit would read all 400,000. */
  @ParameterizedTest
  @CsvSource({"HASHED, 10000", "CONSECUTIVE, 50000"})
  void itemsReadFollowThePage(Distribution distribution, int maxItemCount) {
    createKeys(256, 400_000, distribution);
    assertThat(listRows(null, 2000).getRowsCount()).isEqualTo(2000);
    assertThat(readItemCount).isLessThan(maxItemCount);

    readItemCount = 0;
    assertThat(searchWorkflows(ByteString.EMPTY, 2000).getHeadsCount()).isEqualTo(2000);
    assertThat(readItemCount).isLessThan(maxItemCount);
  }

  @Test
  void largeRowsAreReadFromFewPartitionsAtATime() {
    createKeys(128, 1000, Distribution.HASHED);
    padding = "x".repeat(200_000);

    ProjectionView page = listRows(null, 1000);

    assertThat(maxPendingBytes).isLessThan(24 << 20);
    assertThat(page.getSerializedSize()).isBetween(16 << 20, 17 << 20);
    assertThat(page.getRowsList().stream().map(ProjectionRow::getKey).toList())
        .isEqualTo(List.copyOf(expectedRows.keySet()).subList(0, page.getRowsCount()))
        .endsWith(page.getNextKey());
  }

  /** A partition's share of a row is its index, and a merge concatenates the shares. */
  private void createKeys(int partitionCount, int keyCount, Distribution distribution) {
    partitions.clear();
    keysByPartition.clear();
    expectedRows.clear();
    int slotCount = Slots.COUNT / partitionCount;
    for (int index = 0; index < partitionCount; index++) {
      keysByPartition.add(new TreeSet<>());
      partitions.add(
          GroupInfo.newBuilder()
              .setGroupId(index + 1)
              .setSlots(Slots.createRange(index * slotCount, (index + 1) * slotCount))
              .build());
    }
    Random random = new Random(1);
    for (int number = 0; number < keyCount; number++) {
      String key = Integer.toString(1_000_000 + number);
      int firstIndex =
          switch (distribution) {
            case HASHED -> random.nextInt(partitionCount);
            case CONSECUTIVE -> number * partitionCount / keyCount;
            case SHARED -> 0;
          };
      int endIndex = distribution == Distribution.SHARED ? partitionCount : firstIndex + 1;
      for (int index = firstIndex; index < endIndex; index++) {
        keysByPartition.get(index).add(key);
        expectedRows.merge(key, index + ",", String::concat);
      }
    }
  }

  private ProjectionView listRows(@Nullable String afterKey, int limit) {
    var result = new ProjectionClient(this::enqueueRequest).listRows("rows", afterKey, limit);
    while (!pendingResponses.isEmpty()) {
      pendingResponses.remove().run();
    }
    return await(result);
  }

  private CompletableFuture<Response> enqueueRequest(Request request) {
    Response.Builder builder = Response.newBuilder();
    if (request.hasCluster()) {
      builder.getClusterBuilder().getClusterMapBuilder().addAllGroups(partitions);
    } else {
      builder.setProjection(readRows(request.getGroupId() - 1, request.getProjection()));
    }
    Response response = builder.build();
    pendingBytes += response.getSerializedSize();
    maxPendingBytes = Math.max(maxPendingBytes, pendingBytes);
    CompletableFuture<Response> result = new CompletableFuture<>();
    pendingResponses.add(
        () -> {
          pendingBytes -= response.getSerializedSize();
          result.complete(response);
        });
    return result;
  }

  private ProjectionResponse.Builder readRows(int index, ProjectionRequest request) {
    ProjectionResponse.Builder page =
        ProjectionResponse.newBuilder()
            .setGroupId(index + 1)
            .setSlots(partitions.get(index).getSlots());
    Map<String, ByteString> values = new TreeMap<>();
    for (ProjectionRow row : request.getMergeRows().getRowsList()) {
      values.merge(row.getKey(), row.getValue(), ByteString::concat);
    }
    if (request.hasListRows()) {
      ByteString value = ByteString.copyFromUtf8(index + "," + padding);
      for (String key :
          keysByPartition.get(index).tailSet(request.getListRows().getAfterKey(), false)) {
        if (values.size() == request.getListRows().getMaxRowCount()
            || values.size() * value.size() >= MAX_PAGE_BYTES) {
          page.setHasMore(true);
          break;
        }
        values.put(key, value);
        readItemCount++;
      }
    }
    values.forEach((key, value) -> page.addRowsBuilder().setKey(key).setValue(value));
    return page;
  }

  private SearchResponse searchWorkflows(ByteString cursor, int limit) {
    var request =
        SearchRequest.newBuilder()
            .setStreamType("order")
            .setWhere("total > 0")
            .setCursor(cursor)
            .setMaxStreamCount(limit);
    return new Search(this::readMatches, partitions, request.build()).runSearch();
  }

  private CompletableFuture<Response> readMatches(Request request) {
    PartitionSearch search = request.getStoreQuery().getSearch().getSearch();
    Response.Builder response = Response.newBuilder();
    PartitionMatches.Builder page =
        response.getStoreBuilder().getSearchBuilder().getMatchesBuilder();
    String lastKey = search.getCursor().getLastKey().toStringUtf8();
    for (String key : keysByPartition.get(request.getGroupId() - 1).tailSet(lastKey, false)) {
      if (page.getMatchesCount() == search.getRequest().getMaxStreamCount()) {
        page.getCursorBuilder().setLastKey(ByteString.copyFromUtf8(lastKey));
        break;
      }
      page.addMatchesBuilder()
          .setKey(ByteString.copyFromUtf8(key))
          .getHeadBuilder()
          .setStreamId(key);
      lastKey = key;
      readItemCount++;
    }
    return CompletableFuture.completedFuture(response.build());
  }
}
