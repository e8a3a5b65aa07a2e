package io.pinlog.importer.connector.changelog;

import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ChangeLogProgress;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.source.FeedListener;
import io.pinlog.importer.source.FeedTarget;
import io.pinlog.importer.source.FeedTransaction;
import io.pinlog.importer.source.LogOffsets;
import io.pinlog.importer.source.RestartPositions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One reading of a change log, which turns its lines into feed records. */
final class LogFeed {
  private static final Logger LOG = LoggerFactory.getLogger(LogFeed.class);
  private static final long POLL_INTERVAL_MS = 10;
  private static final long MIN_SEARCH_BYTES = 64 << 10;

  /** The last transaction of the log counts as complete after this time without another change. */
  private static final Duration TRANSACTION_IDLE_TIMEOUT = Duration.ofSeconds(1);

  private final LogFile file;
  private final ImportMapping mapping;
  private final ImportDefinition definition;
  private final ImportNamespace namespace;
  private final LogFormat format;
  private final EnvelopeDecoder decoder;
  private final FeedListener listener;
  private final long passStart;
  private final long startOffset;
  private volatile boolean atPartialLine;

  /** The log's last marker, if it was skipped and no change has followed it. */
  private volatile LogEvent.@Nullable Marker skippedMarker;

  LogFeed(
      LogFile file,
      ImportMapping mapping,
      ImportDefinition definition,
      long checkpoint,
      FeedListener listener) {
    this.file = file;
    this.mapping = mapping;
    this.definition = definition;
    this.namespace = definition.getNamespace();
    this.format = LogFormat.selectFormat(definition);
    this.decoder = new EnvelopeDecoder(mapping, format);
    this.listener = listener;
    this.passStart = LogOffsets.getPassStart(checkpoint);
    this.startOffset = LogOffsets.getFileOffset(checkpoint);
  }

  /** Emits the changes in the lines that start below {@code endOffset} in the file. */
  void readChanges(long endOffset) throws InterruptedException {
    LogState state = restoreGroupState(startOffset);
    LogReader reader = new LogReader(file, decoder, startOffset, endOffset);
    for (LogReader.Entry entry = reader.readEntry(); entry != null; entry = reader.readEntry()) {
      int occurrence = state.applyEntry(entry);
      if (entry.event() instanceof LogEvent.Change change) {
        emitChange(entry.offset(), change, occurrence);
      }
    }
  }

  /** Emits changes, commits, heartbeats and markers until the listener is finished. */
  void followLog(FeedTarget target) throws InterruptedException {
    LogState state = restoreState(target.readProgress());
    LagEstimator lag = new LagEstimator(file, listener);
    LogReader reader = new LogReader(file, decoder, startOffset);
    int storedOriginCount = -1;
    String openTransactionKey = "";
    long transactionDeadlineNanos = 0;
    long endOffset = startOffset;
    while (!listener.isFinished()) {
      long readTimeMs = System.currentTimeMillis();
      LogReader.Entry entry = reader.readEntry();
      atPartialLine = entry == null && reader.hasPartialLine();
      if (entry == null) {
        if (!openTransactionKey.isEmpty() && System.nanoTime() - transactionDeadlineNanos > 0) {
          openTransactionKey = "";
          listener.onCommit(passStart + endOffset);
        }
        lag.reportEnd(readTimeMs);
        Thread.sleep(POLL_INTERVAL_MS);
        continue;
      }
      int occurrence = state.applyEntry(entry);
      if (state.getOrigins().size() > storedOriginCount) {
        storedOriginCount = state.getOrigins().size();
        target.updateProgress(
            progress ->
                progress.setChangeLog(
                    ChangeLogProgress.newBuilder().putAllOrigins(state.getOrigins())));
      }
      String transactionKey =
          switch (entry.event()) {
            case LogEvent.Change change -> change.transactionKey();
            case LogEvent.Marker _ -> "";
            case LogEvent.Ignored _, LogEvent.Unmapped _ -> openTransactionKey;
          };
      if (!transactionKey.equals(openTransactionKey)) {
        listener.onCommit(passStart + entry.offset());
        openTransactionKey = transactionKey;
      }
      if (entry.event() instanceof LogEvent.Change change) {
        skippedMarker = null;
        lag.reportChange(entry.offset(), change.timeMs());
        emitChange(entry.offset(), change, occurrence);
        transactionDeadlineNanos = System.nanoTime() + TRANSACTION_IDLE_TIMEOUT.toNanos();
      } else if (entry.event() instanceof LogEvent.Marker marker) {
        handleMarker(target, entry, marker, state);
      }
      endOffset = entry.endOffset();
      if (transactionKey.isEmpty()) {
        listener.onCommit(passStart + endOffset);
      }
    }
  }

  /** Thread-safe. */
  Optional<String> describeUnreadMarker() {
    if (atPartialLine) {
      return Optional.of("The log's last line is incomplete");
    }
    return Optional.ofNullable(skippedMarker)
        .map(
            marker ->
                "The log's last marker, with the cutoverId \"%.100s\", was skipped"
                    .formatted(marker.cutoverId()));
  }

  /** Reads the whole log again if the importer that stored the checkpoint recorded no origins. */
  private LogState restoreState(ImportProgress progress) {
    long windowBytes = format.identifiesByGtid() ? RecentChanges.WINDOW_BYTES : 0;
    LogState state =
        new LogState(file, decoder, progress.getChangeLog().getOriginsMap(), LOG::warn);
    LogReader.visitEntries(
        file,
        decoder,
        progress.hasChangeLog() ? findGroupStart(Math.max(0, startOffset - windowBytes)) : 0,
        startOffset,
        state::applyEntry);
    return state;
  }

  /** Returns a state that numbers the equal changes from {@code offset} on. */
  private LogState restoreGroupState(long offset) {
    LogState state = new LogState(file, decoder, Map.of(), _ -> {});
    LogReader.visitEntries(file, decoder, findGroupStart(offset), offset, state::applyEntry);
    return state;
  }

  /** Searches backwards for the first line of the group that {@code offset} is in. */
  private long findGroupStart(long offset) {
    for (long distance = MIN_SEARCH_BYTES; distance < offset; distance *= 2) {
      LogFile.Line partialLine = file.openCursor(offset - distance).readLine();
      if (partialLine == null) {
        continue;
      }
      List<LogReader.Entry> groupStarts = new ArrayList<>();
      LogReader.visitEntries(
          file,
          decoder,
          partialLine.offset() + partialLine.content().size(),
          offset,
          entry -> {
            String group = getGroup(entry.event());
            if (group != null
                && (group.isEmpty()
                    || groupStarts.isEmpty()
                    || !group.equals(getGroup(groupStarts.getLast().event())))) {
              groupStarts.add(entry);
            }
          });
      // The first group may start before the searched range.
      if (groupStarts.size() > 1) {
        return groupStarts.getLast().offset();
      }
    }
    return 0;
  }

  /** A transaction with a GTID comprises its position groups. */
  private static @Nullable String getGroup(LogEvent event) {
    String gtid = event.gtid();
    return gtid != null && gtid.isEmpty() ? event.positionGroup() : gtid;
  }

  private void emitChange(long offset, LogEvent.Change change, int occurrence)
      throws InterruptedException {
    FeedTransaction transaction = startTransaction(offset, change.transactionId(), change.timeMs());
    String requestId = formatRequestId(change, occurrence);
    for (LogEvent.StreamChange part : change.parts()) {
      long restartPosition = RestartPositions.getPosition(definition, part.change().getKey());
      transaction.emitChange(
          part.change(),
          part.checks().toBuilder()
              .setRequestId(restartPosition == 0 ? requestId : requestId + "@" + restartPosition));
    }
  }

  /** A change that an earlier generation stored and retracted is not a redelivery. */
  private String formatRequestId(LogEvent.Change change, int occurrence) {
    return change.requestId()
        + (occurrence == 0 ? "" : "." + occurrence)
        + ":"
        + namespace.getGeneration();
  }

  private void handleMarker(
      FeedTarget target, LogReader.Entry entry, LogEvent.Marker marker, LogState state)
      throws InterruptedException {
    long feedOffset = passStart + entry.offset();
    skippedMarker = null;
    List<BucketState> states = target.listBuckets();
    Set<Integer> reachedBuckets =
        states.stream()
            .filter(
                bucket ->
                    bucket.getLastSequence() > 0
                        && bucket.getLastPosition().getOffset() == feedOffset)
            .map(BucketState::getBucket)
            .collect(Collectors.toSet());
    MarkerCheck check = new MarkerCheck(mapping, format, target);
    List<BucketState> live =
        states.stream().filter(bucket -> Imports.isLive(bucket.getPhase())).toList();
    // A skipped marker is void, so the feed passes any other only after it has accepted it.
    boolean wasAccepted =
        !reachedBuckets.isEmpty()
            || live.stream().anyMatch(bucket -> bucket.getLastPosition().getOffset() > feedOffset);
    boolean isNeeded = live.size() < states.size();
    boolean accepted =
        isNeeded
            && target.isValidMarker(feedOffset, marker.cutoverId())
            && (wasAccepted || acceptMarker(check, target, entry, marker, state));
    skippedMarker = accepted ? null : marker;
    if (isNeeded && !accepted) {
      LOG.warn(
          "Skipping the fence marker at offset {} of the change log: a change or another marker follows it, its cutover was refused or aborted, or its cutoverId \"{}\" is not that of pinlog import status",
          entry.offset(),
          marker.cutoverId());
    }
    FeedTransaction transaction =
        startTransaction(entry.offset(), /* transactionId= */ 0, marker.timeMs());
    for (int bucket = 0; bucket < namespace.getBucketCount(); bucket++) {
      // The spool expects the last record of a bucket that was rolled back, and does not apply it.
      if (accepted || reachedBuckets.contains(bucket)) {
        transaction.emitFenceMarker(bucket, /* attempt= */ 0);
      } else {
        transaction.skipRecord();
      }
    }
  }

  /** Blocks until the marker is verified and approved. Returns false if it must be skipped. */
  private boolean acceptMarker(
      MarkerCheck check,
      FeedTarget target,
      LogReader.Entry entry,
      LogEvent.Marker marker,
      LogState state)
      throws InterruptedException {
    LogState lookaheadState = restoreGroupState(entry.offset());
    lookaheadState.copyRecentChanges(state);
    return check.awaitCutover(
        passStart + entry.offset(),
        marker,
        new LogReader(file, decoder, entry.endOffset()),
        lookaheadState,
        (change, occurrence) ->
            target.containsChange(
                change.parts().getFirst().change().getKey(), formatRequestId(change, occurrence)),
        () -> {
          try {
            check.verifyMarker(marker);
          } catch (PinlogException e) {
            throw file.locateError(entry.offset(), e);
          }
        },
        isPartial -> atPartialLine = isPartial,
        listener);
  }

  private FeedTransaction startTransaction(long offset, long transactionId, long timeMs) {
    return new FeedTransaction(
        namespace, listener, passStart + offset, Long.toString(offset), transactionId, timeMs);
  }
}
