package io.pinlog.client;

import static io.pinlog.client.Futures.await;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.SearchExpressions;
import io.pinlog.api.SearchValues;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FieldRange;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.PartitionMatches;
import io.pinlog.api.v1.PartitionSearch;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.SearchCursor;
import io.pinlog.api.v1.SearchMatch;
import io.pinlog.api.v1.SearchQuery;
import io.pinlog.api.v1.SearchRequest;
import io.pinlog.api.v1.SearchResponse;
import io.pinlog.api.v1.SearchResult;
import io.pinlog.api.v1.StoreQuery;
import io.pinlog.client.internal.PartitionPages;
import io.pinlog.client.internal.Partitions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * One search of every partition. The partitions scan one field in the same order, so a cursor is a
 * key of that order, and stays valid through splits. An entry can move between two reads, so a page
 * comes from one read of each partition. Blocks.
 */
final class Search {
  private static final int DEFAULT_PAGE_COUNT = 100;
  private static final int MAX_PAGE_COUNT = 10_000;

  private static final int MAX_EXAMINED_COUNT = 262_144;

  /** The entries that each partition examines, in the successive attempts to fill a page. */
  private static final List<Integer> EXAMINED_COUNTS = List.of(8_192, 32_768, MAX_EXAMINED_COUNT);

  /** A smaller difference between two counts of one partition can be chance. */
  private static final int MIN_DECISIVE_COUNT = 32;

  private static final long FRESHNESS_POLL_MS = 20;
  private static final long FRESHNESS_TIMEOUT_SECONDS = 30;

  /** {@code isExtensible}: the read has ended at a count below the page's limit. */
  private record Part(GroupInfo partition, PartitionMatches matches, boolean isExtensible) {
    int groupId() {
      return partition.getGroupId();
    }

    ByteString getLastKey() {
      return matches.getCursor().getLastKey();
    }
  }

  private final RequestExecutor executor;
  private final List<GroupInfo> partitions;
  private final SearchRequest request;
  private final PartitionSearch template;
  private final int limit;
  private final SearchResponse.Builder response = SearchResponse.newBuilder();

  Search(RequestExecutor executor, List<GroupInfo> partitions, SearchRequest request) {
    if (request.getStreamType().isEmpty()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "Expected a workflow type with where, found none");
    }
    StreamIds.validateName("stream type", request.getStreamType());
    this.executor = executor;
    this.partitions = partitions;
    this.request = request;
    int requestedCount = request.getMaxStreamCount();
    limit = requestedCount <= 0 ? DEFAULT_PAGE_COUNT : Math.min(requestedCount, MAX_PAGE_COUNT);
    List<FieldRange> ranges = SearchExpressions.parseExpression(request.getWhere());
    List<FieldRange> earlierRanges =
        SearchExpressions.parseExpression(request.getWhere(), FeatureLevels.FOURTH_LEVEL);
    template =
        PartitionSearch.newBuilder()
            .setRequest(request.toBuilder().clearWhere().clearCursor().setMaxStreamCount(limit))
            .addAllRanges(earlierRanges)
            .addAllFifthLevelRanges(ranges.equals(earlierRanges) ? List.of() : ranges)
            .build();
  }

  static CompletableFuture<SearchResult> executeQuery(
      RequestExecutor executor, GroupInfo partition, SearchQuery query) {
    return executor
        .execute(
            Request.newBuilder()
                .setGroupId(partition.getGroupId())
                .setPartitionSlots(partition.getSlots())
                .setStoreQuery(StoreQuery.newBuilder().setSearch(query))
                .build())
        .thenApply(result -> result.getStore().getSearch());
  }

  SearchResponse runSearch() {
    if (request.getConsistent()) {
      await(Partitions.callEach(partitions, this::awaitFreshness));
    }
    SearchCursor cursor = request.getCursor().isEmpty() ? selectField() : parseCursor();
    if (request.getCount()) {
      countMatches(cursor);
      return response.build();
    }
    for (int examinedCount : EXAMINED_COUNTS) {
      if (!readPage(cursor, examinedCount)) {
        break;
      }
    }
    return response.build();
  }

  /** Streams are spread by a hash, so one partition decides if its counts are far enough apart. */
  private SearchCursor selectField() {
    int rangeIndex = 0;
    if (template.getRangesCount() > 1) {
      List<Part> probes = probePartitions(partitions.subList(0, 1));
      List<Long> counts = sumProbedCounts(probes);
      List<Long> sorted = counts.stream().sorted().toList();
      if (probes.get(0).matches().getProbedCountsCount() == 0) {
        // Release 0.4.0 returns only its choice.
        return probes.get(0).matches().getCursor();
      } else if (sorted.get(1) < 2 * sorted.get(0) + MIN_DECISIVE_COUNT) {
        counts = sumProbedCounts(probePartitions(partitions));
      }
      rangeIndex = counts.indexOf(Collections.min(counts));
    }
    return SearchCursor.newBuilder().setField(template.getRanges(rangeIndex).getField()).build();
  }

  private List<Part> probePartitions(List<GroupInfo> targets) {
    return await(Partitions.callEach(targets, partition -> query(partition, template)));
  }

  private List<Long> sumProbedCounts(List<Part> probes) {
    long[] sums = new long[template.getRangesCount()];
    for (Part probe : probes) {
      for (int index = 0; index < probe.matches().getProbedCountsCount(); index++) {
        sums[index] += probe.matches().getProbedCounts(index);
      }
    }
    return Longs.asList(sums);
  }

  /**
   * Replaces the response, and returns whether a higher {@code maxExaminedCount} may add matches.
   * Those beyond what every partition has scanned are left to the next page.
   */
  private boolean readPage(SearchCursor cursor, int maxExaminedCount) {
    PartitionSearch search =
        template.toBuilder().setCursor(cursor).setMaxExaminedCount(maxExaminedCount).build();
    List<Part> parts = readParts(search);
    response.clear();
    parts.forEach(this::addCompleteness);
    parts.forEach(this::addFreshness);
    PartitionMatches shortestScan =
        parts.stream()
            .map(Part::matches)
            .filter(PartitionMatches::hasCursor)
            .min(Comparator.comparing(scan -> scan.getCursor().getLastKey(), SearchValues.ORDER))
            .orElse(PartitionMatches.getDefaultInstance());
    ByteString lastKey = shortestScan.hasCursor() ? shortestScan.getCursor().getLastKey() : null;
    List<SearchMatch> matches = new ArrayList<>();
    parts.forEach(part -> matches.addAll(part.matches().getMatchesList()));
    matches.sort(Comparator.comparing(SearchMatch::getKey, SearchValues.ORDER));
    for (int index = 0; index < matches.size(); index++) {
      SearchMatch match = matches.get(index);
      if (lastKey != null && SearchValues.ORDER.compare(match.getKey(), lastKey) > 0) {
        break;
      }
      response.addHeads(match.getHead());
      if (response.getHeadsCount() == limit && index + 1 < matches.size()) {
        lastKey = match.getKey();
      }
    }
    if (lastKey != null) {
      response.setCursor(cursor.toBuilder().setLastKey(lastKey).build().toByteString());
    }
    return response.getHeadsCount() < limit && shortestScan.getHasReachedExaminedLimit();
  }

  /**
   * Asks each partition for its even share of the page. The few whose reads end first are then read
   * again with the whole limit, which replaces their matches, until no such read ends in the page.
   */
  private List<Part> readParts(PartitionSearch search) {
    PartitionSearch.Builder share = search.toBuilder();
    share
        .getRequestBuilder()
        .setMaxStreamCount(PartitionPages.computeItemCount(limit, partitions.size()));
    PartitionSearch first = share.build();
    List<Part> parts =
        new ArrayList<>(await(Partitions.callEach(partitions, target -> query(target, first))));
    while (true) {
      truncateParts(parts);
      List<GroupInfo> shortPartitions =
          parts.stream()
              .filter(part -> part.matches().hasCursor())
              .sorted(
                  Comparator.comparing(Part::getLastKey, SearchValues.ORDER)
                      .thenComparing(Part::isExtensible))
              .takeWhile(Part::isExtensible)
              .limit(PartitionPages.MIN_WINDOW_SIZE)
              .map(Part::partition)
              .toList();
      if (shortPartitions.isEmpty()) {
        return parts;
      }
      parts.removeIf(part -> shortPartitions.contains(part.partition()));
      parts.addAll(await(Partitions.callEach(shortPartitions, target -> query(target, search))));
    }
  }

  /** Ends every read at the last key of a full page, and discards the later matches. */
  private void truncateParts(List<Part> parts) {
    ByteString lastKey =
        parts.stream()
            .flatMap(part -> part.matches().getMatchesList().stream())
            .map(SearchMatch::getKey)
            .sorted(SearchValues.ORDER)
            .skip(limit - 1)
            .findFirst()
            .orElse(null);
    if (lastKey != null) {
      parts.replaceAll(part -> truncatePart(part, lastKey));
    }
  }

  private static Part truncatePart(Part part, ByteString lastKey) {
    List<SearchMatch> kept =
        part.matches().getMatchesList().stream()
            .filter(match -> SearchValues.ORDER.compare(match.getKey(), lastKey) <= 0)
            .toList();
    if (kept.size() == part.matches().getMatchesCount()
        && !(part.matches().hasCursor()
            && SearchValues.ORDER.compare(part.getLastKey(), lastKey) >= 0)) {
      return part;
    }
    PartitionMatches.Builder truncated =
        part.matches().toBuilder()
            .clearMatches()
            .addAllMatches(kept)
            .clearHasReachedExaminedLimit();
    truncated.getCursorBuilder().setLastKey(lastKey);
    return new Part(part.partition(), truncated.build(), /* isExtensible= */ false);
  }

  private void countMatches(SearchCursor cursor) {
    List<Part> parts =
        await(Partitions.callEach(partitions, partition -> countPartition(partition, cursor)));
    parts.forEach(this::addCompleteness);
    parts.forEach(this::addFreshness);
    response.setCount(parts.stream().mapToLong(part -> part.matches().getCount()).sum());
  }

  /** The result has the watermark of the first page, which holds for all. */
  private CompletableFuture<Part> countPartition(GroupInfo partition, SearchCursor cursor) {
    PartitionSearch.Builder search = template.toBuilder().setCursor(cursor);
    if (!cursor.hasRows()) {
      // A read of the range is faster than those of every row, which follow if it does not finish.
      search.setMaxExaminedCount(MAX_EXAMINED_COUNT);
    }
    return query(partition, search.build())
        .thenCompose(
            first ->
                !first.matches().hasCursor()
                    ? CompletableFuture.completedFuture(first)
                    : countPartition(partition, first.matches().getCursor())
                        .thenApply(rest -> addCount(first, rest.matches())));
  }

  private static Part addCount(Part part, PartitionMatches rest) {
    return new Part(
        part.partition(),
        part.matches().toBuilder()
            .setCount(part.matches().getCount() + rest.getCount())
            .setIncomplete(part.matches().getIncomplete() || rest.getIncomplete())
            .build(),
        /* isExtensible= */ false);
  }

  private void addCompleteness(Part part) {
    response.setIncomplete(response.getIncomplete() || part.matches().getIncomplete());
  }

  private void addFreshness(Part part) {
    PartitionMatches matches = part.matches();
    response.putWatermark(part.groupId(), matches.getWatermark());
    response.setRefreshing(response.getRefreshing() || matches.getRefreshing());
    matches
        .getMissingCountsMap()
        .forEach(
            (field, count) ->
                response.putMissingCounts(
                    field, response.getMissingCountsOrDefault(field, 0) + count));
    if (matches.getWatermark() < matches.getAppliedIndex()) {
      long lagMs =
          matches.hasUnindexedTimeMs()
              ? System.currentTimeMillis() - matches.getUnindexedTimeMs()
              : 0;
      response.setLagMs(Math.max(response.getLagMs(), Math.max(1, lagMs)));
    }
  }

  private CompletableFuture<Part> awaitFreshness(GroupInfo partition) {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(FRESHNESS_TIMEOUT_SECONDS);
    return query(partition, template)
        .thenCompose(
            first ->
                awaitWatermark(partition, first, first.matches().getAppliedIndex(), deadlineNanos));
  }

  private CompletableFuture<Part> awaitWatermark(
      GroupInfo partition, Part last, long logIndex, long deadlineNanos) {
    if (last.matches().getWatermark() >= logIndex && !last.matches().getRefreshing()) {
      return CompletableFuture.completedFuture(last);
    } else if (System.nanoTime() - deadlineNanos > 0) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "Partition %d: expected its index to catch up within %d s, found the watermark %d of %d"
              .formatted(
                  last.groupId(),
                  FRESHNESS_TIMEOUT_SECONDS,
                  last.matches().getWatermark(),
                  logIndex));
    }
    return CompletableFuture.runAsync(
            () -> {}, CompletableFuture.delayedExecutor(FRESHNESS_POLL_MS, TimeUnit.MILLISECONDS))
        .thenCompose(delayed -> query(partition, template))
        .thenCompose(next -> awaitWatermark(partition, next, logIndex, deadlineNanos));
  }

  private CompletableFuture<Part> query(GroupInfo partition, PartitionSearch search) {
    boolean isBelowLimit = search.getRequest().getMaxStreamCount() < limit;
    return executeQuery(executor, partition, SearchQuery.newBuilder().setSearch(search).build())
        .thenApply(SearchResult::getMatches)
        .thenApply(
            matches ->
                new Part(
                    partition, matches, isBelowLimit && !matches.getHasReachedExaminedLimit()));
  }

  private SearchCursor parseCursor() {
    try {
      return SearchCursor.parseFrom(request.getCursor());
    } catch (InvalidProtocolBufferException e) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "Expected the cursor of an earlier page of this search", e);
    }
  }
}
