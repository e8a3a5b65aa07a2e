package io.pinlog.core.partition;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.v1.ApplicationOwnership;
import io.pinlog.api.v1.IndexBatch;
import io.pinlog.api.v1.IndexProgress;
import io.pinlog.api.v1.IndexScan;
import io.pinlog.api.v1.IndexWork;
import io.pinlog.api.v1.SearchQuery;
import io.pinlog.api.v1.StoredIndex;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.SubscriptionCursor;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.core.history.HistoryView;
import io.pinlog.core.history.Keys;
import io.pinlog.core.history.StreamKey;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;

/**
 * Selects the streams whose rows an index needs next: those with new records, those of a scan, and
 * failed ones. The worker computes each row at the stream's head, so many records cost one row.
 */
final class IndexBatches {
  private static final int MAX_STREAM_COUNT = 500;
  private static final int MAX_CHANGE_COUNT = 20_000;
  private static final int MAX_EXAMINED_COUNT = 16_384;

  /**
   * A cursor that has passed fewer log entries, and no record of its type, is not stored. This
   * exceeds the number of indexes, whose writes would otherwise sustain each other.
   */
  private static final int MIN_STORED_ADVANCE = 64;

  private final HistoryView view;
  private final int featureLevel;
  private final StoredIndex index;
  private final String typePrefix;
  private final long lastLogIndex;
  private final Map<Integer, VersionAssignment> assignmentsByVersion = new TreeMap<>();

  IndexBatches(HistoryView view, Catalog catalog, int featureLevel, StoredIndex index) {
    this.featureLevel = featureLevel;
    this.view = view;
    this.index = index;
    String streamType = index.getIndex().getStreamType();
    typePrefix = streamType + "/";
    lastLogIndex = catalog.toLogIndex(view.getAppliedIndex());
    ApplicationOwnership application = catalog.findApplicationOfType(streamType);
    StreamTypeDeployment type =
        application == null
            ? null
            : Deployments.findStreamType(application.getDeploymentsList().getLast(), streamType);
    if (type != null) {
      Deployments.listAssignments(type)
          .forEach(version -> assignmentsByVersion.put(version.getLogicVersion(), version));
    }
  }

  static IndexWork getWork(HistoryView view, Catalog catalog, int featureLevel, SearchQuery query) {
    long indexId = query.getGetWork();
    IndexWork.Builder work = IndexWork.newBuilder().addAllIds(SearchIndexes.listIds(view));
    IndexProgress progress = SearchIndexes.getProgress(view, indexId);
    if (progress.getDeleted()) {
      work.getBatchBuilder()
          .setIndex(StoredIndex.newBuilder().setId(indexId))
          .setProgress(progress.toBuilder().setRevision(progress.getRevision() + 1))
          .setHasMore(true);
    }
    for (StoredIndex index : SearchIndexes.listIndexes(view, "")) {
      if (index.getId() == indexId) {
        IndexBatches batches = new IndexBatches(view, catalog, featureLevel, index);
        batches.addBatch(progress, query.getTimeMs(), work);
        // A retry is the only work that needs no entry.
        if (!work.hasBatch()
            && !batches.addFailedStream(query.getTimeMs() + query.getWaitMs(), new HashMap<>())) {
          work.setIdleLogIndex(batches.lastLogIndex);
        }
      }
    }
    return work.build();
  }

  long getLastLogIndex() {
    return lastLogIndex;
  }

  /** Offers the stream ID and the bytes of the records that {@code progress} has not passed. */
  SubscriptionCursor scanChanges(IndexProgress progress, BiPredicate<String, ByteString> visitor) {
    return view.scanChangeBytes(
        SubscriptionCursor.newBuilder()
            .setSlots(view.getSlots())
            .setLowIndex(progress.getLowIndex())
            .setHighIndex(progress.getHighIndex())
            .setLastKey(progress.getLastKey())
            .build(),
        lastLogIndex,
        streamId -> streamId.startsWith(typePrefix),
        visitor);
  }

  /** Returns whether some rows may be those of a release that no longer serves their version. */
  boolean isRefreshing(IndexProgress progress) {
    return assignmentsByVersion.keySet().stream()
        .anyMatch(
            version ->
                progress.getReleasesOrDefault(version, getFingerprint(version))
                    != getFingerprint(version));
  }

  private void addBatch(IndexProgress stored, long timeMs, IndexWork.Builder work) {
    IndexProgress.Builder next = stored.toBuilder();
    if (stored.getRevision() == 0) {
      // The scan reads heads that include every earlier record.
      next.setLowIndex(lastLogIndex);
    }
    planScan(next);
    Map<String, StreamHead> heads = new LinkedHashMap<>();
    boolean hasRetry = addFailedStream(timeMs, heads);
    boolean hasNewPlan = !next.build().equals(stored);
    addChangedStreams(next, heads);
    boolean isScanning = next.hasScan();
    if (isScanning) {
      continueScan(next, heads);
    }
    boolean hasMore = hasRetry || next.hasScan() || next.getLowIndex() < lastLogIndex;
    if (heads.isEmpty()
        && !(hasNewPlan || isScanning || hasMore)
        && lastLogIndex - stored.getLowIndex() < MIN_STORED_ADVANCE) {
      return;
    }
    IndexBatch.Builder batch =
        work.getBatchBuilder()
            .setIndex(index)
            .setProgress(next.setRevision(stored.getRevision() + 1))
            .setFeatureLevel(featureLevel)
            .setHasMore(hasMore);
    heads.forEach(
        (streamId, head) -> {
          int version = head.getPin().getLogicVersion();
          VersionAssignment assignment = assignmentsByVersion.get(version);
          if (assignment != null) {
            batch.putAssignments(version, assignment);
          }
          batch
              .addRowsBuilder()
              .mergeFrom(SearchRows.getRow(view, index.getId(), new StreamKey(streamId)))
              .setStreamId(streamId)
              .setLogicVersion(version);
        });
  }

  /** Starts a scan of the versions whose release has changed, again if it changes meanwhile. */
  private void planScan(IndexProgress.Builder next) {
    if (next.getScan().getReleasesMap().entrySet().stream()
        .anyMatch(scanned -> scanned.getValue() != getFingerprint(scanned.getKey()))) {
      next.clearScan();
    }
    IndexScan.Builder scan = IndexScan.newBuilder();
    for (int version : assignmentsByVersion.keySet()) {
      long fingerprint = getFingerprint(version);
      // The streams of a new version have records after the cursor.
      boolean isCurrent =
          next.getReleasesOrDefault(version, next.getBuilt() ? fingerprint : 0) == fingerprint;
      next.putReleases(version, isCurrent ? fingerprint : 0);
      if (!isCurrent) {
        scan.putReleases(version, fingerprint);
      }
    }
    if (!next.hasScan() && (scan.getReleasesCount() > 0 || !next.getBuilt())) {
      next.setScan(scan);
    }
  }

  /** Adds at most one stream, since a retry can take a whole timeout. Returns whether it did. */
  private boolean addFailedStream(long timeMs, Map<String, StreamHead> heads) {
    SearchRows.scanFailures(
        view,
        index.getId(),
        timeMs,
        stream -> {
          heads.put(stream.getStreamId(), view.getStream(stream).getHead());
          return false;
        });
    return !heads.isEmpty();
  }

  private void addChangedStreams(IndexProgress.Builder next, Map<String, StreamHead> heads) {
    Set<String> streamIds = new LinkedHashSet<>();
    AtomicInteger changeCount = new AtomicInteger();
    SubscriptionCursor cursor =
        scanChanges(
            next.build(),
            (streamId, _) -> {
              if (changeCount.incrementAndGet() > MAX_CHANGE_COUNT
                  || (streamIds.size() == MAX_STREAM_COUNT && !streamIds.contains(streamId))) {
                return false;
              }
              streamIds.add(streamId);
              return true;
            });
    next.setLowIndex(cursor.getLowIndex())
        .setHighIndex(cursor.getHighIndex())
        .setLastKey(cursor.getLastKey());
    streamIds.forEach(id -> heads.put(id, view.getStream(new StreamKey(id)).getHead()));
  }

  private void continueScan(IndexProgress.Builder next, Map<String, StreamHead> heads) {
    IndexScan scan = next.getScan();
    int maxCount = heads.size() + MAX_STREAM_COUNT;
    AtomicInteger examinedCount = new AtomicInteger();
    boolean isComplete =
        view.scanStreams(
            scan.getNextKey(),
            null,
            stream -> {
              StreamHead head = stream.getHead();
              if (examinedCount.incrementAndGet() > MAX_EXAMINED_COUNT
                  || heads.size() == maxCount) {
                next.getScanBuilder().setNextKey(new StreamKey(head.getStreamId()).toBytes());
                return false;
              } else if (head.getStreamId().startsWith(typePrefix)
                  && (!next.getBuilt() || scan.containsReleases(head.getPin().getLogicVersion()))) {
                heads.put(head.getStreamId(), head);
              }
              return true;
            });
    if (isComplete) {
      next.putAllReleases(scan.getReleasesMap()).clearScan().setBuilt(true);
    }
  }

  /**
   * Covers every release that can compute a row, and the encoding of its values. Is never 0, which
   * marks a version that needs a scan.
   */
  private long getFingerprint(int version) {
    VersionAssignment assignment = assignmentsByVersion.get(version);
    if (assignment == null) {
      return 1;
    }
    long fingerprint = Keys.decodeLong(assignment.getRelease(), 0);
    for (ByteString release : assignment.getWithdrawnReleasesList()) {
      fingerprint = 31 * fingerprint + Keys.decodeLong(release, 0);
    }
    for (ByteString release : Deployments.listFormerShadows(assignment)) {
      fingerprint = 41 * fingerprint + Keys.decodeLong(release, 0);
    }
    if (assignment.hasQueryCheck() && !assignment.getShadowRelease().isEmpty()) {
      fingerprint = 37 * fingerprint + Keys.decodeLong(assignment.getShadowRelease(), 0);
      fingerprint += 2L * assignment.getQueryCheck().getAcceptedFieldsCount();
    }
    return (fingerprint + (featureLevel >= FeatureLevels.FIFTH_LEVEL ? 1L << 32 : 0)) | 1;
  }
}
