package io.pinlog.worker;

import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.SearchExpressions;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.PartitionSearch;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SearchCommand;
import io.pinlog.api.v1.SearchCursor;
import io.pinlog.api.v1.SearchIndex;
import io.pinlog.api.v1.SearchQuery;
import io.pinlog.api.v1.SearchRequest;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.client.Futures;
import io.pinlog.worker.search.SearchExtension;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A replay that times out gives no wrong result, and its row needs no further record. */
class FailedRowsTest extends WorkerTestBase {
  /** While it is set, {@link #SLOW_REPLAY} loops on a deposit of 13. */
  private static final String SLOW_PROPERTY = "pinlog.test.slowReplay";

  private static final String DEPOSIT = "context.emitEvent(new Deposit(deposit.amount()));";
  private static final ByteString SLOW_REPLAY =
      AccountReleases.compileRelease(
          AccountReleases.SOURCE.replace(
              DEPOSIT,
              "while (deposit.amount() == 13 && Boolean.getBoolean(\"%s\")) {} %s"
                  .formatted(SLOW_PROPERTY, DEPOSIT)));

  @AfterEach
  void clearProperty() {
    System.clearProperty(SLOW_PROPERTY);
  }

  @Test
  void withdrawnReleaseDoesNotAnswerAQueryWhoseReplayTimesOut() {
    startSlowReplay();
    GetWorkflowResponse workflow = Futures.await(worker.client.getWorkflow(STREAM));
    assertThat(workflow.getHead().hasParking()).isTrue();
    assertThat(workflow.getState().toStringUtf8()).isEmpty();
  }

  @Test
  void searchFailsUntilTheRowIsRetried() {
    startSlowReplay();
    createIndex("main", "balance");
    try (SearchExtension _ = startExtension()) {
      waitUntil(this::isIndexBuilt);
      assertThat(assertFailure(searchBalances(), ErrorCode.CONFLICT).getMessage())
          .contains(STREAM, "LOGIC_FAILED");

      clearProperty();
      waitUntil(() -> !searchBalances().isCompletedExceptionally());
      assertThat(searchBalances().join().getStore().getSearch().getMatches().getMatchesList())
          .extracting(match -> match.getHead().getStreamId())
          .containsExactly(STREAM);
    }
  }

  @Test
  void indexIsBuiltWhileTheBatchOfAnotherIsBlocked() {
    worker.sendDeposit(STREAM, 13);
    createIndex("blocked", "other");
    createIndex("main", "balance");
    partition.isUnanswered =
        request ->
            request
                .getStoreCommand()
                .getSearch()
                .getWrite()
                .getIndex()
                .getIndex()
                .getName()
                .equals("blocked");
    try (SearchExtension _ = startExtension()) {
      waitUntil(() -> !searchBalances().isCompletedExceptionally());
    }
  }

  private void createIndex(String name, String field) {
    var index = SearchIndex.newBuilder().setStreamType("account").setName(name).addFields(field);
    var command = StoreCommand.newBuilder().setSearch(SearchCommand.newBuilder().setCreate(index));
    Futures.await(partition.execute(createRequest().setStoreCommand(command).build()));
  }

  private SearchExtension startExtension() {
    SearchExtension extension = new SearchExtension(worker.runtime.getContext());
    var group =
        LedGroup.newBuilder()
            .setGroupId(TestPartition.GROUP_ID)
            .setSlots(Slots.ALL)
            .setFeatureLevel(partition.featureLevel);
    extension.onAssignmentChanged(Assignment.newBuilder().addGroups(group).build());
    return extension;
  }

  /** The withdrawn release replays the stream, but has another query result. */
  private void startSlowReplay() {
    worker.sendDeposit(STREAM, 13);
    partition.deployVersions(
        assignVersion(1, SLOW_REPLAY).addWithdrawnReleases(AccountReleases.WITH_PADDING));
    worker.runtime.close();
    System.setProperty(SLOW_PROPERTY, "true");
    worker = partition.startWorker(Duration.ofSeconds(1), 256 << 20);
  }

  private boolean isIndexBuilt() {
    Response response = executeQuery(SearchQuery.newBuilder().setListIndexes("account")).join();
    return response.getStore().getSearch().getIndexes().getIndexes(0).getBuilt();
  }

  private CompletableFuture<Response> searchBalances() {
    return executeQuery(
        SearchQuery.newBuilder()
            .setSearch(
                PartitionSearch.newBuilder()
                    .setRequest(
                        SearchRequest.newBuilder().setStreamType("account").setMaxStreamCount(10))
                    .addAllRanges(SearchExpressions.parseExpression("balance = 13"))
                    .setCursor(SearchCursor.newBuilder().setField("balance"))));
  }

  private CompletableFuture<Response> executeQuery(SearchQuery.Builder query) {
    return partition.execute(
        createRequest().setStoreQuery(StoreQuery.newBuilder().setSearch(query)).build());
  }

  private static Request.Builder createRequest() {
    return Request.newBuilder().setGroupId(TestPartition.GROUP_ID);
  }
}
