package io.pinlog.importer.connector.changelog;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.api.v1.SourceDescription;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.source.CheckReport;
import io.pinlog.importer.source.ChunkReader;
import io.pinlog.importer.source.FeedListener;
import io.pinlog.importer.source.FeedTransaction;
import io.pinlog.importer.source.Fence;
import io.pinlog.importer.source.RowChange;
import io.pinlog.importer.source.RowSet;
import io.pinlog.importer.source.SourceSetup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tails a change log. An offset is the byte offset of a line. */
public final class ChangeLogSource implements ChangeSource, Fence.Manual {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChangeLogSource.class);
  private static final long POLL_INTERVAL_MS = 10;

  /** The last transaction of the log counts as complete after this time without another change. */
  private static final Duration TRANSACTION_IDLE_TIMEOUT = Duration.ofSeconds(1);

  private final ImportMapping mapping;
  private final ImportMapping.ChangeLog settings;
  private final LogFile file;

  public ChangeLogSource(ImportMapping mapping, ImportMapping.ChangeLog settings) {
    this.mapping = mapping;
    this.settings = settings;
    this.file = new LogFile(Path.of(settings.path()));
  }

  /** Decodes every line that the log holds now. */
  @Override
  public CheckReport checkPreconditions(SourceSetup setup) {
    List<String> warnings = new ArrayList<>();
    EnvelopeDecoder decoder = new EnvelopeDecoder(mapping.tables(), warnings::add);
    Set<String> emptyTables =
        new LinkedHashSet<>(mapping.tables().stream().map(ImportMapping.Table::name).toList());
    LogFile.Cursor cursor = file.openCursor(0);
    try {
      for (LogFile.Line line = cursor.readLine(); line != null; line = cursor.readLine()) {
        if (decodeLine(decoder, line) instanceof LogEvent.Change event) {
          emptyTables.remove(event.change().table());
        }
      }
    } catch (PinlogException e) {
      return new CheckReport(List.of(e.getFailure().getMessage()), warnings, "");
    }
    emptyTables.forEach(
        table -> warnings.add("Table " + table + " has no events in the change log"));
    if (cursor.hasPartialLine()) {
      warnings.add("The last line of the change log is incomplete; the import waits for the rest");
    }
    return new CheckReport(List.of(), warnings, "");
  }

  @Override
  public SourceDescription prepareImport(SourceSetup setup) {
    checkPreconditions(setup).requireNoErrors();
    return SourceDescription.getDefaultInstance();
  }

  @Override
  public void readFeed(ImportDefinition definition, long checkpoint, FeedListener listener)
      throws InterruptedException {
    EnvelopeDecoder decoder = new EnvelopeDecoder(mapping.tables(), LOGGER::warn);
    LogFile.Cursor cursor = file.openCursor(checkpoint);
    String openTransactionKey = "";
    long transactionDeadlineNanos = 0;
    long endOffset = checkpoint;
    while (!listener.isFinished()) {
      long readTimeMs = System.currentTimeMillis();
      LogFile.Line line = cursor.readLine();
      if (line == null) {
        if (!openTransactionKey.isEmpty() && System.nanoTime() - transactionDeadlineNanos > 0) {
          openTransactionKey = "";
          listener.onCommit(endOffset);
        }
        listener.onHeartbeat(readTimeMs);
        Thread.sleep(POLL_INTERVAL_MS);
        continue;
      }
      LogEvent event = decodeLine(decoder, line);
      String transactionKey =
          switch (event) {
            case LogEvent.Change change -> change.transactionKey();
            case LogEvent.Marker _ -> "";
            case LogEvent.Ignored _ -> openTransactionKey;
          };
      if (!transactionKey.equals(openTransactionKey)) {
        listener.onCommit(line.offset());
        openTransactionKey = transactionKey;
      }
      emitEvent(definition.getNamespace(), listener, line.offset(), event);
      endOffset = line.offset() + line.content().size();
      if (transactionKey.isEmpty()) {
        listener.onCommit(endOffset);
      } else if (event instanceof LogEvent.Change) {
        transactionDeadlineNanos = System.nanoTime() + TRANSACTION_IDLE_TIMEOUT.toNanos();
      }
    }
  }

  @Override
  public void acknowledgeCheckpoint(long checkpoint) {
    // The log belongs to its writer and is never truncated.
  }

  @Override
  public int computeCheckpointChecksum(long checkpoint) {
    return file.computeChecksumBelow(checkpoint);
  }

  @Override
  public void requireIntactSource(ImportDefinition definition, ImportProgress progress) {
    file.requireChecksumBelow(progress.getCheckpoint(), progress.getCheckpointChecksum());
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
    return Long.toString(offset);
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
  public void removeFeed() {
    setMarkerRequested(false);
  }

  @Override
  public void removeFence() {
    // Nothing was installed.
  }

  @Override
  public void close() {
    file.close();
  }

  private void emitEvent(
      ImportNamespace namespace, FeedListener listener, long offset, LogEvent event)
      throws InterruptedException {
    switch (event) {
      case LogEvent.Change(
              RowChange change,
              long transactionId,
              _,
              long timeMs,
              String requestId) -> {
        FeedTransaction transaction =
            new FeedTransaction(
                namespace, listener, offset, formatOffset(offset), transactionId, timeMs);
        // A change that an earlier generation stored and retracted is not a redelivery.
        for (RowChange streamChange : change.splitByStream()) {
          transaction.emitChange(
              streamChange,
              createRecord(streamChange).setRequestId(requestId + ":" + namespace.getGeneration()));
        }
      }
      case LogEvent.Marker(long timeMs) -> {
        FeedTransaction transaction =
            new FeedTransaction(
                namespace, listener, offset, formatOffset(offset), /* transactionId= */ 0, timeMs);
        for (int bucket = 0; bucket < namespace.getBucketCount(); bucket++) {
          transaction.emitFenceMarker(bucket, /* attempt= */ 0);
        }
      }
      case LogEvent.Ignored _ -> {}
    }
  }

  /** Returns a record with the fingerprints by which the partition detects a missing line. */
  private FeedRecord.Builder createRecord(RowChange change) {
    FeedRecord.Builder record = FeedRecord.newBuilder();
    if (change.before() != null && settings.checkBeforeImages()) {
      JsonNode row = RowSet.parseJson(change.before().json());
      // An image that holds only the stream key says nothing about the earlier changes.
      if (row.valueStream().filter(value -> !value.isNull()).count()
          > mapping.tables().getFirst().streamKey().size()) {
        record.setBeforeFingerprint(RowSet.computeFingerprint(change.table(), row));
      }
    }
    if (change.after() != null) {
      record.setAfterFingerprint(
          RowSet.computeFingerprint(change.table(), RowSet.parseJson(change.after().json())));
    }
    return record;
  }

  private LogEvent decodeLine(EnvelopeDecoder decoder, LogFile.Line line) {
    try {
      return decoder.decodeEvent(line);
    } catch (PinlogException e) {
      throw new PinlogException(
          e.getCode(), file.describeOffset(line.offset()) + ": " + e.getMessage(), e);
    }
  }
}
