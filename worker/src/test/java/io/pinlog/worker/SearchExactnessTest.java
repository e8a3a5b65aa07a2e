package io.pinlog.worker;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.SearchValues;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.IndexBatch;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SearchCommand;
import io.pinlog.api.v1.SearchIndex;
import io.pinlog.api.v1.SearchRequest;
import io.pinlog.api.v1.SearchResponse;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.client.SearchClient;
import java.math.BigDecimal;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** After every read of a search, a matching workflow moves to the other end of the range. */
class SearchExactnessTest extends WorkerTestBase {
  /** More than one read examines by default. */
  private static final int STREAM_COUNT = 8_300;

  private static final String MOVING_STREAM = "account/moving";

  private long indexId;
  private long revision;
  private boolean isMovingStreamFirst;
  private int maxExaminedCount = Integer.MAX_VALUE;

  @Test
  void oneRequestHasEachWorkflowThatAlwaysMatchesOnce() {
    List<String> streamIds =
        IntStream.range(0, STREAM_COUNT).mapToObj(index -> "account/" + index).toList();
    streamIds.stream()
        .map(id -> worker.startSignal(id, "start", "Deposit", "{'amount':0}"))
        .toList()
        .forEach(signal -> await(signal));
    worker.sendDeposit(MOVING_STREAM, 0);
    // The rows of the second index lie between those of the first.
    for (String name : List.of("unused", "main")) {
      createIndex(name);
      writeRows(streamIds, 5);
    }
    SearchClient client = new SearchClient(this::executeRequest);
    SearchRequest search =
        SearchRequest.newBuilder().setStreamType("account").setWhere("balance >= 1").build();
    SearchRequest count = search.toBuilder().setCount(true).build();

    for (boolean startsFirst : List.of(true, false)) {
      maxExaminedCount = Integer.MAX_VALUE;
      moveStream(startsFirst);
      SearchResponse page =
          client.searchWorkflows(search.toBuilder().setStreamIdPrefix(MOVING_STREAM).build());
      assertThat(page.getCursor()).isEmpty();
      assertThat(page.getHeadsList()).hasSize(1);
      moveStream(startsFirst);
      assertThat(client.searchWorkflows(count).getCount()).isEqualTo(STREAM_COUNT + 1);

      // As in a range that no single read can count.
      maxExaminedCount = 999;
      moveStream(startsFirst);
      assertThat(client.searchWorkflows(count).getCount()).isEqualTo(STREAM_COUNT + 1);
      assertThat(
              client
                  .searchWorkflows(count.toBuilder().setStreamIdPrefix("account/m").build())
                  .getCount())
          .isEqualTo(1);
    }
    moveStream(false);
    ByteString cursor = client.searchWorkflows(search).getCursor();
    writeRows(List.of(MOVING_STREAM), 0);
    SearchClient idleClient =
        new SearchClient(
            request -> request.hasCluster() ? executeRequest(request) : executeSearch(request));
    assertThat(idleClient.searchWorkflows(count.toBuilder().setCursor(cursor).build()).getCount())
        .as("the matches after the first page")
        .isEqualTo(STREAM_COUNT - 100);
  }

  private CompletableFuture<Response> executeRequest(Request request) {
    if (request.hasCluster()) {
      Response.Builder response = Response.newBuilder();
      response
          .getClusterBuilder()
          .getClusterMapBuilder()
          .addGroupsBuilder()
          .setGroupId(TestPartition.GROUP_ID)
          .setSlots(Slots.ALL);
      return CompletableFuture.completedFuture(response.build());
    }
    CompletableFuture<Response> response = executeSearch(request);
    moveStream(!isMovingStreamFirst);
    return response;
  }

  private CompletableFuture<Response> executeSearch(Request request) {
    Request.Builder limited = request.toBuilder();
    var search = limited.getStoreQueryBuilder().getSearchBuilder().getSearchBuilder();
    if (maxExaminedCount < Integer.MAX_VALUE) {
      search.setMaxExaminedCount(maxExaminedCount);
    }
    return partition.execute(limited.build());
  }

  private void moveStream(boolean isFirst) {
    isMovingStreamFirst = isFirst;
    writeRows(List.of(MOVING_STREAM), isFirst ? 1 : 9);
  }

  private void createIndex(String name) {
    executeCommand(
        SearchCommand.newBuilder()
            .setCreate(
                SearchIndex.newBuilder()
                    .setStreamType("account")
                    .setName(name)
                    .addFields("balance")));
    Request.Builder query = Request.newBuilder().setGroupId(TestPartition.GROUP_ID);
    query.getStoreQueryBuilder().getSearchBuilder().setGetWork(0);
    indexId =
        await(partition.execute(query.build()))
            .getStore()
            .getSearch()
            .getWork()
            .getIdsList()
            .getLast();
    revision = 0;
  }

  private void writeRows(List<String> streamIds, int balance) {
    IndexBatch.Builder batch = IndexBatch.newBuilder();
    batch.getIndexBuilder().setId(indexId);
    batch.getProgressBuilder().setRevision(++revision).setBuilt(true);
    ByteString value = SearchValues.encodeNumber(BigDecimal.valueOf(balance));
    streamIds.forEach(id -> batch.addRowsBuilder().setStreamId(id).addValues(value));
    executeCommand(SearchCommand.newBuilder().setWrite(batch));
  }

  private void executeCommand(SearchCommand.Builder command) {
    await(
        partition.execute(
            Request.newBuilder()
                .setGroupId(TestPartition.GROUP_ID)
                .setStoreCommand(StoreCommand.newBuilder().setSearch(command))
                .build()));
  }
}
