package io.pinlog.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Failures;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.api.v1.StoreResponse;
import io.pinlog.core.CommitWatches;
import io.pinlog.server.limits.MemoryBudget;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The waits for a partition's next log entry. */
class WaitingQueriesTest {
  private static final long KNOWN_INDEX = 7;
  private static final int LONG_WAIT_MS = 20_000;

  enum Caller {
    INDEXER,
    SUBSCRIBER;

    Request createRequest(int waitMs) {
      Request.Builder request = Request.newBuilder();
      StoreQuery.Builder query = request.getStoreQueryBuilder();
      switch (this) {
        case INDEXER ->
            query.getSearchBuilder().setGetWork(1).setIdleLogIndex(KNOWN_INDEX).setWaitMs(waitMs);
        case SUBSCRIBER ->
            query
                .getReadChangesBuilder()
                .setSkipsToLatest(true)
                .setWaitMs(waitMs)
                .getCursorBuilder()
                .setLowIndex(KNOWN_INDEX);
      }
      return request.build();
    }

    Response createResponse(long appliedIndex) {
      Response.Builder response = Response.newBuilder();
      StoreResponse.Builder store = response.getStoreBuilder();
      switch (this) {
        case INDEXER -> store.getSearchBuilder().getWorkBuilder().setIdleLogIndex(appliedIndex);
        case SUBSCRIBER ->
            store.getReadChangesBuilder().getCursorBuilder().setLowIndex(appliedIndex);
      }
      return response.build();
    }
  }

  private final MemoryBudget budget = new MemoryBudget(1);
  private final WaitingQueries queries = new WaitingQueries(budget);
  private final CommitWatches watches = new CommitWatches();
  private final AtomicInteger readCount = new AtomicInteger();
  private volatile Response currentResponse = Response.getDefaultInstance();
  private Runnable afterRead = () -> {};

  @ParameterizedTest
  @EnumSource
  void entryEndsTheWait(Caller caller) {
    currentResponse = caller.createResponse(KNOWN_INDEX);
    CompletableFuture<Response> response = startWait(caller, LONG_WAIT_MS);
    assertThat(response).isNotDone();

    applyEntry(caller);
    assertThat(response.join()).isEqualTo(caller.createResponse(KNOWN_INDEX + 1));
  }

  @ParameterizedTest
  @EnumSource
  void entryBetweenTheReadAndTheWaitIsNotMissed(Caller caller) {
    currentResponse = caller.createResponse(KNOWN_INDEX);
    afterRead = () -> applyEntry(caller);
    assertThat(startWait(caller, LONG_WAIT_MS).join())
        .isEqualTo(caller.createResponse(KNOWN_INDEX + 1));
  }

  @ParameterizedTest
  @EnumSource
  void earlierEntryOrFailureIsAnsweredAtOnce(Caller caller) {
    currentResponse = caller.createResponse(KNOWN_INDEX + 1);
    assertThat(startWait(caller, LONG_WAIT_MS)).isCompletedWithValue(currentResponse);
    currentResponse = Failures.createResponse(ErrorCode.NOT_LEADER, "Deposed");
    assertThat(startWait(caller, LONG_WAIT_MS)).isCompletedWithValue(currentResponse);
  }

  @ParameterizedTest
  @EnumSource
  void timeoutCostsNoSecondRead(Caller caller) {
    currentResponse = caller.createResponse(KNOWN_INDEX);
    assertThat(startWait(caller, 1).join()).isEqualTo(currentResponse);
    assertThat(readCount).hasValue(1);
  }

  @ParameterizedTest
  @EnumSource
  void exhaustedBudgetAnswersWithoutAWait(Caller caller) {
    currentResponse = caller.createResponse(KNOWN_INDEX);
    CompletableFuture<Response> held = startWait(caller, LONG_WAIT_MS);
    assertThat(held).isNotDone();
    assertThat(startWait(caller, LONG_WAIT_MS)).isCompletedWithValue(currentResponse);

    applyEntry(caller);
    assertThat(held.join()).isEqualTo(currentResponse);
    assertThat(budget.getUsedBytes()).isZero();
  }

  private void applyEntry(Caller caller) {
    currentResponse = caller.createResponse(KNOWN_INDEX + 1);
    watches.notifyKey(CommitWatches.ANY_ENTRY_KEY);
  }

  private CompletableFuture<Response> startWait(Caller caller, int waitMs) {
    Request request = caller.createRequest(waitMs);
    assertThat(WaitingQueries.isWaiting(request.getStoreQuery())).isTrue();
    return queries.awaitResponse(
        watches,
        request,
        immediate -> {
          assertThat(WaitingQueries.isWaiting(immediate.getStoreQuery())).isFalse();
          readCount.incrementAndGet();
          Response response = currentResponse;
          afterRead.run();
          return CompletableFuture.completedFuture(response);
        });
  }
}
