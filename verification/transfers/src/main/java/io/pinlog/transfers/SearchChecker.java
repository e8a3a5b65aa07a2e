package io.pinlog.transfers;

import static io.pinlog.client.Futures.await;

import com.google.protobuf.ByteString;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.SearchIndex;
import io.pinlog.api.v1.SearchRequest;
import io.pinlog.api.v1.SearchResponse;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.client.SearchClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Keeps indexes on the accounts' balances and on a field that tickets lack, and compares their
 * searches with queries once the cluster has drained.
 */
final class SearchChecker {
  private static final String FIELD = "cents";
  private static final int PAGE_COUNT = 7;

  private final RunContext context;
  private final SearchClient search;
  private final StoreClient store;
  private final WorkflowClient workflows;
  private final List<String> streamTypes;

  SearchChecker(RunContext context, RequestExecutor executor) {
    this.context = context;
    search = new SearchClient(executor);
    store = new StoreClient(executor);
    workflows = new WorkflowClient(executor);
    streamTypes =
        Stream.concat(
                context.releases.listApplications().stream(),
                Stream.of(context.releases.getTicketApplication()))
            .toList();
  }

  void createIndexes() {
    streamTypes.forEach(this::createIndex);
  }

  /** The new build then runs beside steps, rollouts and the removal of the old rows. */
  void rebuildRandomIndex(RandomGenerator random) {
    String streamType = RunContext.drawElement(random, streamTypes);
    deleteIndex(streamType);
    createIndex(streamType);
  }

  /** Requires that no workflow changes any more. Deletes the indexes, whose number is limited. */
  void checkSearches(Ledger ledger) {
    // A restored cluster may have the state between a deletion and a creation.
    createIndexes();
    for (String streamType : streamTypes) {
      context.awaitDrained(() -> findLag(streamType));
      if (context.releases.listApplications().contains(streamType)) {
        checkAccounts(streamType, ledger);
      } else {
        context.awaitDrained(() -> findTicketDifference(streamType));
      }
      deleteIndex(streamType);
    }
  }

  private void checkAccounts(String streamType, Ledger ledger) {
    Set<String> missingIds = Set.copyOf(searchAll(streamType, FIELD + " IS NULL"));
    Map<String, Long> balances = new TreeMap<>();
    List<Account> accounts =
        ledger.listAccounts().stream()
            .filter(account -> account.getApplication().equals(streamType))
            .toList();
    for (Account account : accounts) {
      if (missingIds.contains(account.getId())) {
        // The serving release of a diverged stream has no query result for it.
        checkEqual(
            account + ", whether it has diverged",
            true,
            Stream.of(AccountRelease.Variant.values()).anyMatch(account::divergesFrom));
      } else {
        ByteString state =
            context.retryRequest(() -> await(workflows.getWorkflow(account.getId()))).getState();
        balances.put(account.getId(), Entry.parseJson(state).required(FIELD).asLong());
      }
    }
    checkEqual(
        streamType + ", whether its searches are incomplete",
        !missingIds.isEmpty(),
        countMatches(streamType, FIELD + " = 0").getIncomplete());
    List<String> orderedIds = new ArrayList<>(balances.keySet());
    orderedIds.sort(Comparator.comparing(balances::get));
    checkEqual(streamType, orderedIds, searchAll(streamType, FIELD + " >= " + Long.MIN_VALUE));
    for (long cents : balances.values().stream().distinct().toList()) {
      SearchResponse matches = countMatches(streamType, FIELD + " = " + cents);
      checkEqual(
          streamType + " with " + cents + " cents, and without a value",
          List.of(
              balances.values().stream().filter(value -> value == cents).count(),
              (long) missingIds.size()),
          List.of(matches.getCount(), matches.getMissingCountsOrThrow(FIELD)));
    }
  }

  /** Tickets may still expire, so a difference counts only if it lasts. */
  private Optional<String> findTicketDifference(String streamType) {
    List<String> expected =
        store
            .scanStreams(ListStreamsRequest.newBuilder().setStreamType(streamType).build())
            .map(StreamHead::getStreamId)
            .sorted()
            .toList();
    List<String> found = searchAll(streamType, FIELD + " IS NULL");
    long missingCount = countMatches(streamType, FIELD + " = 0").getMissingCountsOrThrow(FIELD);
    return found.equals(expected) && missingCount == expected.size()
        ? Optional.empty()
        : Optional.of(
            "expected the tickets %s in their index, found %s and the count %d"
                .formatted(expected, found, missingCount));
  }

  private Optional<String> findLag(String streamType) {
    if (!search.getIndex(streamType, FIELD).getBuilt()) {
      return Optional.of("the index of " + streamType + " is not built");
    }
    SearchResponse response = countMatches(streamType, FIELD + " = 0");
    return response.getLagMs() > 0 || response.getRefreshing()
        ? Optional.of("the index of " + streamType + " is behind")
        : Optional.empty();
  }

  private SearchResponse countMatches(String streamType, String expression) {
    SearchRequest request = createRequest(streamType, expression).setCount(true).build();
    return context.retryRequest(() -> search.searchWorkflows(request));
  }

  private List<String> searchAll(String streamType, String expression) {
    SearchRequest.Builder request = createRequest(streamType, expression);
    List<String> streamIds = new ArrayList<>();
    do {
      SearchResponse page = context.retryRequest(() -> search.searchWorkflows(request.build()));
      page.getHeadsList().forEach(head -> streamIds.add(head.getStreamId()));
      request.setCursor(page.getCursor());
    } while (!request.getCursor().isEmpty());
    return streamIds;
  }

  private static SearchRequest.Builder createRequest(String streamType, String expression) {
    return SearchRequest.newBuilder()
        .setStreamType(streamType)
        .setWhere(expression)
        .setAllowIncomplete(true)
        .setMaxStreamCount(PAGE_COUNT);
  }

  private void createIndex(String streamType) {
    SearchIndex index =
        SearchIndex.newBuilder().setStreamType(streamType).setName(FIELD).addFields(FIELD).build();
    context.retryRequest(() -> search.createIndex(index));
  }

  private void deleteIndex(String streamType) {
    context.retryRequest(
        () -> {
          search.deleteIndex(streamType, FIELD);
          return true;
        });
  }

  private void checkEqual(String subject, Object expected, Object found) {
    context.environment.checkEqual(
        TransferInvariant.SEARCH_AGREES_WITH_QUERIES, subject, expected, found);
  }
}
