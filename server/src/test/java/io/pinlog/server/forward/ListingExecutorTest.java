package io.pinlog.server.forward;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.RequestExecutor;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SearchRequest;
import io.pinlog.client.SearchClient;
import io.pinlog.server.limits.FairBudget;
import io.pinlog.server.limits.MemoryBudget;
import io.pinlog.server.limits.RequestBudgets;
import io.pinlog.server.limits.RequestScope;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each listing reserves the whole budget. */
@Timeout(60)
class ListingExecutorTest {
  private static final int LIMIT_BYTES = 1 << 20;
  private static final Duration TIMEOUT = Duration.ofHours(1);

  private final MemoryBudget memory = new MemoryBudget(LIMIT_BYTES);
  private final FairBudget budget = new FairBudget(memory);
  private final MemoryBudget largeBudget = new MemoryBudget(1);
  private final RequestScope scope =
      new RequestScope(
          new RequestBudgets(new MemoryBudget(1), largeBudget, budget, budget), () -> {});

  @Test
  void searchReservesAfterItsIndexHasCaughtUp() {
    // Slow downloads of other callers have filled this.
    largeBudget.chargeBytes(1);
    List<Long> usedBytesByQuery = new CopyOnWriteArrayList<>();
    RequestExecutor partition =
        call -> {
          Response.Builder response = Response.newBuilder();
          if (call.hasCluster()) {
            var map = response.getClusterBuilder().getClusterMapBuilder();
            map.addGroupsBuilder().setGroupId(1).setSlots(Slots.ALL);
          } else {
            usedBytesByQuery.add(memory.getUsedBytes());
            var matches = response.getStoreBuilder().getSearchBuilder().getMatchesBuilder();
            matches.setAppliedIndex(3).setWatermark(usedBytesByQuery.size());
          }
          return CompletableFuture.completedFuture(response.build());
        };
    var search =
        SearchRequest.newBuilder().setStreamType("order").setWhere("total > 0").setConsistent(true);

    try (ListingExecutor listing = openListing(TIMEOUT, partition)) {
      new SearchClient(listing).searchWorkflows(search.build());
    }

    assertThat(usedBytesByQuery).containsExactly(0L, 0L, 0L, (long) LIMIT_BYTES);
  }

  @Test
  void stalledListingHoldsOnlyItsResponses() {
    Response page = createPage();
    CompletableFuture<Response> stalledPage = new CompletableFuture<>();
    try (ListingExecutor listing =
        openListing(
            Duration.ofMillis(1),
            call ->
                call.getGroupId() == 1 ? CompletableFuture.completedFuture(page) : stalledPage)) {
      listing.execute(createRead(1)).join();
      CompletableFuture<Response> result = listing.execute(createRead(2));

      assertThat(budget.reserveBytes("signals", 1, TIMEOUT).join()).isTrue();
      assertThat(memory.getUsedBytes()).isEqualTo(1 + 2L * page.getSerializedSize());

      stalledPage.complete(page);
      assertThat(result.join()).isEqualTo(page);
      assertThat(memory.getUsedBytes()).isEqualTo(1 + 4L * page.getSerializedSize());
    }
    scope.close();
    assertThat(memory.getUsedBytes()).isEqualTo(1);
  }

  @Test
  void lateResponseIsRefusedWhileTheBudgetIsFull() {
    CompletableFuture<Response> stalledPage = new CompletableFuture<>();
    try (ListingExecutor listing = openListing(Duration.ofMillis(1), _ -> stalledPage)) {
      CompletableFuture<Response> result = listing.execute(createRead(1));
      assertThat(budget.reserveBytes("signals", LIMIT_BYTES, TIMEOUT).join()).isTrue();

      stalledPage.complete(createPage());
      assertThatThrownBy(result::join).hasMessageContaining("cannot reserve");
    }
    scope.close();
    assertThat(memory.getUsedBytes()).isEqualTo(LIMIT_BYTES);
  }

  private ListingExecutor openListing(Duration stallTimeout, RequestExecutor executor) {
    return new ListingExecutor(executor, scope, "listing", LIMIT_BYTES, TIMEOUT, stallTimeout);
  }

  private static Request createRead(int groupId) {
    Request.Builder read = Request.newBuilder().setGroupId(groupId);
    read.getProjectionBuilder().getListRowsBuilder().setMaxRowCount(1);
    return read.build();
  }

  private static Response createPage() {
    Response.Builder page = Response.newBuilder();
    page.getProjectionBuilder().addRowsBuilder().setKey("x".repeat(10_000));
    return page.build();
  }
}
