package io.pinlog.client;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.Edits;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.SearchExpressions;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.IndexStatus;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.SearchCommand;
import io.pinlog.api.v1.SearchIndex;
import io.pinlog.api.v1.SearchQuery;
import io.pinlog.api.v1.SearchRequest;
import io.pinlog.api.v1.SearchResponse;
import io.pinlog.api.v1.SearchResult;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.client.internal.Partitions;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Manages indexes, and searches workflows with them. It is thread-safe, and its methods block. */
public final class SearchClient {
  private final RequestExecutor executor;

  public SearchClient(RequestExecutor executor) {
    this.executor = executor;
  }

  /** Returns the first page of the workflows of a type that match {@code expression}. */
  public SearchResponse searchWorkflows(String streamType, String expression) {
    return searchWorkflows(
        SearchRequest.newBuilder().setStreamType(streamType).setWhere(expression).build());
  }

  public SearchResponse searchWorkflows(SearchRequest request) {
    return new Search(executor, listPartitions(), request).runSearch();
  }

  /**
   * Declares an index in every partition, and returns before it is built. After a failure, some
   * partitions may have it; repeat the call.
   */
  public IndexStatus createIndex(SearchIndex index) {
    SearchExpressions.validateIndex(index);
    executeCommand(SearchCommand.newBuilder().setCreate(index));
    return getIndex(index.getStreamType(), index.getName());
  }

  /** Also succeeds if there is no such index. */
  public void deleteIndex(String streamType, String name) {
    SearchIndex index = SearchIndex.newBuilder().setStreamType(streamType).setName(name).build();
    SearchExpressions.validateName(index);
    executeCommand(SearchCommand.newBuilder().setDelete(index));
  }

  /** Throws {@code NOT_FOUND} if no partition has the index. */
  public IndexStatus getIndex(String streamType, String name) {
    return listIndexes(streamType).stream()
        .filter(status -> status.getIndex().getName().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new PinlogException(
                    ErrorCode.NOT_FOUND,
                    "Type %s: expected the index %s, found none".formatted(streamType, name)));
  }

  /** Returns the indexes of {@code streamType}, or of every type if it is empty. */
  public List<IndexStatus> listIndexes(String streamType) {
    SearchQuery query = SearchQuery.newBuilder().setListIndexes(streamType).build();
    List<SearchResult> results =
        await(
            Partitions.callEach(
                listPartitions(), partition -> Search.executeQuery(executor, partition, query)));
    Map<SearchIndex, IndexStatus.Builder> statuses =
        new TreeMap<>(Comparator.comparing(SearchIndex::toString));
    for (SearchResult result : results) {
      for (IndexStatus local : result.getIndexes().getIndexesList()) {
        IndexStatus.Builder total =
            statuses.computeIfAbsent(
                local.getIndex(),
                index ->
                    IndexStatus.newBuilder()
                        .setIndex(index)
                        .setBuilt(true)
                        .setAbsentPartitionCount(results.size()));
        total
            .setBuilt(total.getBuilt() && local.getBuilt())
            .setAbsentPartitionCount(total.getAbsentPartitionCount() - 1)
            .setStreamCount(total.getStreamCount() + local.getStreamCount());
      }
    }
    return statuses.values().stream()
        .map(
            total ->
                total.setBuilt(total.getBuilt() && total.getAbsentPartitionCount() == 0).build())
        .toList();
  }

  /** The first partition goes first, so that of two concurrent creations, one has no effect. */
  private void executeCommand(SearchCommand.Builder command) {
    StoreCommand edit = StoreCommand.newBuilder().setSearch(command).build();
    Function<GroupInfo, CompletableFuture<Boolean>> call =
        partition ->
            Edits.executeEdit(
                    revision ->
                        executor.execute(
                            Request.newBuilder()
                                .setGroupId(partition.getGroupId())
                                .setPartitionSlots(partition.getSlots())
                                .setStoreCommand(edit.toBuilder().setEditRevision(revision))
                                .build()))
                .thenApply(response -> true);
    List<GroupInfo> partitions = listPartitions();
    await(Partitions.callEach(partitions.subList(0, 1), call));
    await(Partitions.callEach(partitions.subList(1, partitions.size()), call));
  }

  private List<GroupInfo> listPartitions() {
    return await(new ClusterClient(executor).listPartitions());
  }
}
