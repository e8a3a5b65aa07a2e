package io.pinlog.core.partition;

import static io.pinlog.core.partition.Refusals.createRefusal;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.SearchValues;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FieldRange;
import io.pinlog.api.v1.IndexProgress;
import io.pinlog.api.v1.IndexRow;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.PartitionMatches;
import io.pinlog.api.v1.PartitionSearch;
import io.pinlog.api.v1.RowCursor;
import io.pinlog.api.v1.SearchCursor;
import io.pinlog.api.v1.SearchMatch;
import io.pinlog.api.v1.SearchQuery;
import io.pinlog.api.v1.SearchRequest;
import io.pinlog.api.v1.SearchResult;
import io.pinlog.api.v1.StoredIndex;
import io.pinlog.api.v1.StoredStream;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StoredMessages;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.history.Table;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/**
 * Answers a search in one partition. It scans the entries of one field in its range, and checks the
 * other conditions on each row, and the filters on each head. An entry can move between two reads,
 * so a count that needs several starts again in the order of stream keys.
 */
final class SearchScan {
  /** Bounds the work of a page whose other conditions match few entries. */
  private static final int DEFAULT_EXAMINED_COUNT = 8192;

  private static final int MAX_EXAMINED_COUNT = 32 * DEFAULT_EXAMINED_COUNT;

  /** The entries that are counted to compare the selectivity of conditions. */
  private static final int MAX_PROBED_COUNT = 2048;

  private final HistoryView view;
  private final PartitionSearch search;
  private final StoredIndex index;
  private final ListStreamsRequest filter;
  private final StreamListing listing;
  private final PageLimit limit;
  private final PartitionMatches.Builder result = PartitionMatches.newBuilder();
  private final int maxExaminedCount;
  private int examinedCount;
  private ByteString lastKey;
  private ByteString currentStreamKey = ByteString.EMPTY;

  private SearchScan(HistoryView view, PartitionSearch search) {
    this.view = view;
    this.search = search;
    SearchRequest request = search.getRequest();
    index = selectIndex(view, search);
    filter =
        ListStreamsRequest.newBuilder()
            .addAllLogicVersions(request.getLogicVersionsList())
            .addAllStatusesValue(request.getStatusesValueList())
            .setParkedOnly(request.getParkedOnly())
            .setFailingOnly(request.getFailingOnly())
            .setStreamIdPrefix(request.getStreamIdPrefix())
            .build();
    listing = new StreamListing(filter);
    limit = new PageLimit(request.getMaxStreamCount());
    lastKey = search.getCursor().getLastKey();
    maxExaminedCount =
        search.getMaxExaminedCount() <= 0
            ? DEFAULT_EXAMINED_COUNT
            : Math.min(search.getMaxExaminedCount(), MAX_EXAMINED_COUNT);
  }

  static SearchResult answerQuery(
      HistoryView view, Catalog catalog, int featureLevel, SearchQuery query) {
    SearchResult.Builder result = SearchResult.newBuilder();
    return (switch (query.getOperationCase()) {
          case SEARCH ->
              result.setMatches(
                  new SearchScan(view, selectRanges(query.getSearch(), featureLevel))
                      .run(catalog, featureLevel));
          case LIST_INDEXES ->
              result.setIndexes(SearchIndexes.listStatuses(view, query.getListIndexes()));
          case GET_WORK ->
              result.setWork(
                  IndexBatches.getWork(
                      view, catalog, Math.max(featureLevel, query.getFeatureLevel()), query));
          case OPERATION_NOT_SET ->
              throw createRefusal(
                  ErrorCode.INVALID_ARGUMENT, "Expected a search query, found none");
        })
        .build();
  }

  private static PartitionSearch selectRanges(PartitionSearch search, int featureLevel) {
    return featureLevel < FeatureLevels.FIFTH_LEVEL || search.getFifthLevelRangesCount() == 0
        ? search
        : search.toBuilder().clearRanges().addAllRanges(search.getFifthLevelRangesList()).build();
  }

  private static StoredIndex selectIndex(HistoryView view, PartitionSearch search) {
    String streamType = search.getRequest().getStreamType();
    List<String> fields = search.getRangesList().stream().map(FieldRange::getField).toList();
    List<StoredIndex> candidates =
        SearchIndexes.listIndexes(view, streamType).stream()
            .filter(stored -> stored.getIndex().getFieldsList().containsAll(fields))
            .toList();
    if (candidates.isEmpty()) {
      throw createRefusal(
          ErrorCode.INVALID_ARGUMENT,
          "Type %s: expected an index with the fields %s, found none; run `pinlog index create %s NAME --fields %s`",
          streamType,
          fields,
          streamType,
          String.join(",", fields));
    }
    return candidates.stream()
        .filter(stored -> SearchIndexes.getProgress(view, stored.getId()).getBuilt())
        .findFirst()
        .orElseThrow(
            () ->
                createRefusal(
                    ErrorCode.CONFLICT,
                    "Index %s of %s is still being built; `pinlog index list` shows when it is ready",
                    candidates.getFirst().getIndex().getName(),
                    streamType));
  }

  private PartitionMatches run(Catalog catalog, int featureLevel) {
    addFreshness(new IndexBatches(view, catalog, featureLevel, index));
    if (!search.hasCursor()) {
      List<Integer> counts = search.getRangesList().stream().map(this::probeRange).toList();
      FieldRange narrowest = search.getRanges(counts.indexOf(Collections.min(counts)));
      result.addAllProbedCounts(counts);
      return result.setCursor(SearchCursor.newBuilder().setField(narrowest.getField())).build();
    }
    checkFailedRows();
    for (FieldRange range : search.getRangesList()) {
      SearchValues.requireComparable(
          range, values -> !scanEntries(values, ByteString.EMPTY, _ -> false));
      result.putMissingCounts(
          range.getField(), SearchRows.countRows(view, index.getId(), getFieldNumber(range)));
    }
    SearchCursor cursor = search.getCursor();
    String field = cursor.hasRows() ? cursor.getRows().getField() : cursor.getField();
    FieldRange scanned =
        search.getRangesList().stream()
            .filter(range -> range.getField().equals(field))
            .findAny()
            .orElseThrow(
                () ->
                    createRefusal(
                        ErrorCode.INVALID_ARGUMENT,
                        "Expected the cursor of a search with the same conditions"));
    if (cursor.hasRows()) {
      countRows(scanned);
    } else if (!scanEntries(scanned, lastKey, this::visitEntry)) {
      if (search.getRequest().getCount()) {
        result
            .clearCount()
            .setCursor(
                cursor.toBuilder().clearField().setRows(RowCursor.newBuilder().setField(field)));
      } else {
        result.setCursor(cursor.toBuilder().setLastKey(lastKey));
      }
    }
    return result.build();
  }

  /** The table has the rows of all indexes. A read ends only between two streams. */
  private void countRows(FieldRange scanned) {
    view.scanRange(
        Table.SEARCH_ROWS,
        search.getCursor().getRows().getNextStreamKey(),
        null,
        (key, value) -> {
          ByteString streamKey = key.substring(0, key.size() - Long.BYTES);
          if (examinedCount++ >= maxExaminedCount && !streamKey.equals(currentStreamKey)) {
            SearchCursor.Builder next = search.getCursor().toBuilder();
            next.getRowsBuilder().setNextStreamKey(streamKey);
            result.setCursor(next);
            return false;
          }
          currentStreamKey = streamKey;
          if (Keys.decodeLong(key, streamKey.size()) == index.getId()) {
            StreamKey stream = new StreamKey(Keys.decodeStreamId(streamKey));
            List<ByteString> values =
                StoredMessages.parseMessage(IndexRow.parser(), value).getValuesList();
            if (matchesValues(values)
                && followsLastKey(values.get(getFieldNumber(scanned)), stream)) {
              countMatch(stream);
            }
          }
          return true;
        });
  }

  private boolean followsLastKey(ByteString value, StreamKey stream) {
    return lastKey.isEmpty()
        || SearchValues.ORDER.compare(SearchRows.createKeySuffix(value, stream), lastKey) > 0;
  }

  /** Without a filter, a count reads no head. */
  private void countMatch(StreamKey stream) {
    if (filter.getSerializedSize() == 0 || matchesFilter(view.getStream(stream))) {
      result.setCount(result.getCount() + 1);
    }
  }

  /** The watermark passes the records of other types, for which no cursor may be stored. */
  private void addFreshness(IndexBatches batches) {
    IndexProgress progress = SearchIndexes.getProgress(view, index.getId());
    long watermark =
        batches
            .scanChanges(
                progress,
                (_, record) -> {
                  result.setUnindexedTimeMs(
                      StoredMessages.parseMessage(StreamRecord.parser(), record).getTimeMs());
                  return false;
                })
            .getLowIndex();
    result
        .setWatermark(watermark)
        .setAppliedIndex(batches.getLastLogIndex())
        .setRefreshing(batches.isRefreshing(progress));
  }

  /**
   * A failed row may match any condition, so only the filters can exclude it. Beyond {@code
   * DEFAULT_EXAMINED_COUNT} such rows, the rest are assumed to pass them.
   */
  private void checkFailedRows() {
    AtomicInteger count = new AtomicInteger();
    SearchRows.scanFailures(
        view,
        index.getId(),
        Long.MAX_VALUE,
        stream -> {
          if (count.incrementAndGet() < DEFAULT_EXAMINED_COUNT
              && !matchesFilter(view.getStream(stream))) {
            return true;
          } else if (search.getRequest().getAllowIncomplete()) {
            result.setIncomplete(true);
            return false;
          }
          throw createRefusal(
              ErrorCode.CONFLICT,
              "Index %s: expected a row for each workflow that may match, found that the query result of %s failed with %s. It is retried, and `pinlog workflow query` has the cause. To search the other workflows, pass --allow-incomplete (allowIncomplete)",
              index.getIndex().getName(),
              stream.getStreamId(),
              SearchRows.getRow(view, index.getId(), stream).getFailure().getCode());
        });
  }

  private int probeRange(FieldRange range) {
    AtomicInteger count = new AtomicInteger();
    scanEntries(range, ByteString.EMPTY, _ -> count.incrementAndGet() < MAX_PROBED_COUNT);
    return count.get();
  }

  /** Visits each key after {@code afterKey}, without the index and the field. */
  private boolean scanEntries(
      FieldRange range, ByteString afterKey, Predicate<ByteString> visitor) {
    ByteString prefix = SearchRows.startEntryKey(index.getId(), getFieldNumber(range)).build();
    ByteString start =
        afterKey.isEmpty()
            ? range.getStart()
            : Comparators.max(range.getStart(), Keys.getSuccessor(afterKey), SearchValues.ORDER);
    return SearchValues.ORDER.compare(start, range.getEnd()) >= 0
        || view.scanRange(
            Table.SEARCH_ENTRIES,
            prefix.concat(start),
            prefix.concat(range.getEnd()),
            (key, _) -> visitor.test(key.substring(prefix.size())));
  }

  private boolean visitEntry(ByteString key) {
    if (examinedCount++ == maxExaminedCount) {
      result.setHasReachedExaminedLimit(true);
      return false;
    }
    StreamKey stream = SearchRows.parseStream(key);
    if (matchesRanges(stream)) {
      if (search.getRequest().getCount()) {
        countMatch(stream);
      } else if (!addMatch(key, view.getStream(stream))) {
        return false;
      }
    }
    lastKey = key;
    return true;
  }

  /** Returns false if the page is full. */
  private boolean addMatch(ByteString key, StoredStream stream) {
    if (matchesFilter(stream)) {
      SearchMatch match = SearchMatch.newBuilder().setKey(key).setHead(stream.getHead()).build();
      if (!limit.tryAdd(match)) {
        return false;
      }
      result.addMatches(match);
    }
    return true;
  }

  private boolean matchesRanges(StreamKey stream) {
    return search.getRangesCount() == 1
        || matchesValues(SearchRows.getRow(view, index.getId(), stream).getValuesList());
  }

  private boolean matchesValues(List<ByteString> values) {
    return search.getRangesList().stream()
        .allMatch(range -> SearchValues.containsValue(range, values.get(getFieldNumber(range))));
  }

  private boolean matchesFilter(StoredStream stream) {
    return listing.matchesStream(view, stream)
        && (filter.getStatusesCount() == 0
            || !stream.getHead().hasParking()
            || stream.getHead().getStatus() != StreamStatus.STREAM_OPEN);
  }

  private int getFieldNumber(FieldRange range) {
    return index.getIndex().getFieldsList().indexOf(range.getField());
  }
}
