package io.pinlog.importer.connector.changelog;

import static java.util.Objects.requireNonNull;

import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.api.v1.SourceDescription;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.source.CheckReport;
import io.pinlog.importer.source.ChunkReader;
import io.pinlog.importer.source.FeedListener;
import io.pinlog.importer.source.FeedTarget;
import io.pinlog.importer.source.Fence;
import io.pinlog.importer.source.LogOffsets;
import io.pinlog.importer.source.SourceOwner;
import io.pinlog.importer.source.SourceSetup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tails a change log. {@link LogOffsets} defines its offsets. */
public final class ChangeLogSource implements ChangeSource, Fence.Manual {
  private static final Logger LOG = LoggerFactory.getLogger(ChangeLogSource.class);

  private final ImportMapping mapping;
  private final ImportMapping.ChangeLog settings;
  private final LogFile file;
  private final TrialMarker trialMarker;
  private volatile @Nullable LogFeed feed;
  private volatile @Nullable FeedTarget target;

  public ChangeLogSource(ImportMapping mapping, ImportMapping.ChangeLog settings) {
    this.mapping = mapping;
    this.settings = settings;
    this.trialMarker = new TrialMarker(mapping, settings);
    this.file = new LogFile(Path.of(settings.path()));
  }

  /** Decodes every line that the log holds now, and compares its columns with a trial marker's. */
  @Override
  public CheckReport checkPreconditions(SourceSetup setup) {
    List<String> warnings = new ArrayList<>();
    LogFormat format = createFormat(setup);
    EnvelopeDecoder decoder = new EnvelopeDecoder(mapping, format);
    LogState state = new LogState(file, decoder, Map.of(), warnings::add);
    LogReader reader = new LogReader(file, decoder, 0);
    Map<Long, Long> totals = new HashMap<>();
    LogEvent.Marker finalMarker = null;
    try {
      for (LogReader.Entry entry = reader.readEntry(); entry != null; entry = reader.readEntry()) {
        state.applyEntry(entry);
        if (entry.event() instanceof LogEvent.Change change) {
          change.parts().forEach(part -> Imports.addTotals(totals, part.checks().getTotalDeltas()));
          finalMarker = null;
        } else if (entry.event() instanceof LogEvent.Marker marker) {
          finalMarker = marker;
        }
      }
      String firstId = setup.exemptions().firstCutoverId();
      if (finalMarker == null || firstId.isEmpty() || !finalMarker.cutoverId().equals(firstId)) {
        if (finalMarker != null) {
          warnings.add(
              "The fence marker at the end of the change log is void. If the legacy writers have been stopped since, give it a cutoverId and name that in source.firstCutoverId before the first start");
        }
        trialMarker
            .checkMarker(setup.exemptions(), format, () -> totals, /* hasCaughtUp= */ false)
            .ifPresent(blocker -> warnings.add("A cutover will wait for " + blocker));
      }
    } catch (PinlogException e) {
      return new CheckReport(List.of(e.getFailure().getMessage()), warnings, "");
    }
    mapping.tables().stream()
        .map(ImportMapping.Table::name)
        .filter(table -> !state.getOrigins().containsKey(table))
        .forEach(table -> warnings.add("Table " + table + " has no events in the change log"));
    if (reader.hasPartialLine()) {
      warnings.add("The last line of the change log is incomplete; the import waits for the rest");
    }
    return new CheckReport(List.of(), warnings, "");
  }

  /** Includes the rows that the log deletes later, because an import stores each change. */
  @Override
  public void scanStreamIds(SourceSetup setup, Consumer<String> consumer) {
    LogReader.visitEntries(
        file,
        new EnvelopeDecoder(mapping, createFormat(setup)),
        0,
        file.getSize(),
        entry -> {
          if (entry.event() instanceof LogEvent.Change change) {
            change
                .parts()
                .forEach(part -> consumer.accept(mapping.streamPrefix() + part.change().getKey()));
          }
        });
  }

  private static LogFormat createFormat(SourceSetup setup) {
    return new LogFormat(
        /* hasRowChecksums= */ true,
        /* identifiesByGtid= */ true,
        setup.exemptions().excludedColumns());
  }

  @Override
  public SourceDescription prepareImport(SourceSetup setup) {
    CheckReport report = checkPreconditions(setup);
    report.requireNoErrors();
    report.warnings().forEach(LOG::warn);
    return SourceDescription.getDefaultInstance();
  }

  @Override
  public void readFeed(ImportDefinition definition, long checkpoint, FeedListener listener)
      throws InterruptedException {
    LogFeed current = new LogFeed(file, mapping, definition, checkpoint, listener);
    feed = current;
    current.followLog(requireNonNull(target));
  }

  @Override
  public void setFeedTarget(FeedTarget target) {
    this.target = target;
  }

  /** Delivers the record of every change that the log holds now, redeliveries included. */
  public void readChanges(ImportDefinition definition, Consumer<FeedRecord> consumer)
      throws InterruptedException {
    new LogFeed(
            file,
            mapping,
            definition,
            definition.getSource().getStartOffset(),
            new RecordListener(consumer))
        .readChanges(file.getSize());
  }

  /** Returns whether the checkpoint and the last applied record are still at their offsets. */
  public boolean isUnchanged(
      ImportDefinition definition, ImportProgress progress, List<BucketState> buckets)
      throws InterruptedException {
    BucketState last =
        buckets.stream()
            .filter(
                bucket ->
                    bucket.getGeneration() == progress.getGeneration()
                        && bucket.getLastSequence() > 0)
            .filter(bucket -> bucket.getLastPosition().getOffset() >= progress.getCheckpoint())
            .max(Comparator.comparing(BucketState::getLastPosition, Imports::comparePositions))
            .orElse(null);
    // Unlike the errors below, an unreadable file says nothing about its content.
    if (file.getSize() < LogOffsets.getFileOffset(progress.getCheckpoint())) {
      return false;
    }
    try {
      requireIntactSource(definition, progress);
      if (last == null) {
        return true;
      }
      long offset = last.getLastPosition().getOffset();
      List<FeedRecord> records = new ArrayList<>();
      new LogFeed(file, mapping, definition, offset, new RecordListener(records::add))
          .readChanges(LogOffsets.getFileOffset(offset) + 1);
      return records.stream().anyMatch(record -> record.getChecksum() == last.getLastChecksum());
    } catch (PinlogException e) {
      return false;
    }
  }

  @Override
  public void acknowledgeCheckpoint(long checkpoint) {
    // The log belongs to its writer and is never truncated.
  }

  @Override
  public int computeCheckpointChecksum(long checkpoint) {
    return file.computeChecksumBelow(LogOffsets.getFileOffset(checkpoint));
  }

  @Override
  public void requireIntactSource(ImportDefinition definition, ImportProgress progress) {
    file.requireChecksumBelow(
        LogOffsets.getFileOffset(progress.getCheckpoint()), progress.getCheckpointChecksum());
  }

  @Override
  public long emitHeartbeat() {
    return file.getSize();
  }

  @Override
  public long getRetainedBytes() {
    return 0;
  }

  @Override
  public String formatOffset(long offset) {
    return Long.toString(LogOffsets.getFileOffset(offset));
  }

  @Override
  public ChunkReader openChunkReader(ImportDefinition definition) {
    throw new IllegalStateException("A change log has no chunks");
  }

  @Override
  public Fence getFence() {
    return this;
  }

  @Override
  public void setMarkerRequested(boolean requested) {
    String path = settings.fenceRequestPath();
    if (path == null) {
      return;
    }
    try {
      if (requested) {
        Files.newOutputStream(Path.of(path), StandardOpenOption.CREATE, StandardOpenOption.APPEND)
            .close();
      } else if (Files.isRegularFile(Path.of(path)) && Files.size(Path.of(path)) == 0) {
        Files.delete(Path.of(path));
      }
    } catch (IOException e) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "Cannot update source.fenceRequestPath: " + e, e);
    }
  }

  @Override
  public Optional<String> checkTrialMarker() {
    FeedTarget current = requireNonNull(target);
    return trialMarker.checkMarker(
        current.exemptions(),
        LogFormat.selectFormat(current.definition()),
        current::readTotals,
        /* hasCaughtUp= */ true);
  }

  @Override
  public Optional<String> describeUnreadMarker() {
    return Optional.ofNullable(feed).flatMap(LogFeed::describeUnreadMarker);
  }

  @Override
  public void removeFeed(SourceOwner owner) {
    setMarkerRequested(false);
  }

  @Override
  public void removeFence(SourceOwner owner) {
    // Nothing was installed.
  }

  @Override
  public void close() {
    file.close();
  }

  private record RecordListener(Consumer<FeedRecord> consumer) implements FeedListener {
    @Override
    public void onRecord(int bucket, FeedRecord record) {
      consumer.accept(record);
    }

    @Override
    public void onCommit(long endOffset) {}

    @Override
    public void onHeartbeat(long timeMs) {}
  }
}
