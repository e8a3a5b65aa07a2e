package io.pinlog.importer.verify;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.Imports;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.TransactionSnapshot;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.importer.source.ChunkReader;
import io.pinlog.importer.source.RowSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Compares each chunk's rows with the streams' rows as of the snapshot in which it was read. */
final class RowComparison implements SourceComparison {
  private final ChangeSource source;
  private final ChunkReader reader;
  private final int chunkCount;

  /** Every change precedes the snapshots then, and a restored source has other transaction IDs. */
  private final boolean isImportCompleted;

  private final AlteredColumns alteredColumns;
  private final List<TransactionSnapshot> snapshots = new ArrayList<>();

  /** The connection closes with {@code source}. */
  RowComparison(ChangeSource source, ImportDefinition definition, boolean isImportCompleted) {
    this.isImportCompleted = isImportCompleted;
    this.source = source;
    this.alteredColumns = new AlteredColumns(definition);
    this.reader = source.openChunkReader(definition);
    this.chunkCount = definition.getNamespace().getChunkCount();
  }

  @Override
  public long collectFingerprints(FingerprintFiles files) {
    for (int index = 0; index < chunkCount; index++) {
      ChunkReader.Chunk chunk =
          reader
              .readChunk(
                  index,
                  /* floor= */ 0,
                  (key, row) ->
                      files.addFingerprint(
                          key,
                          RowSet.computeFingerprint(
                              row.table(),
                              alteredColumns.removeFromRow(
                                  key, row.table(), RowSet.parseJson(row.image())))))
              .orElseThrow();
      snapshots.add(chunk.snapshot());
    }
    return source.emitHeartbeat();
  }

  @Override
  public StreamComparison startStream(String key, List<Long> fingerprints) {
    TransactionSnapshot snapshot = snapshots.get(reader.findChunk(key));
    RowSet rows = new RowSet();
    return new StreamComparison() {
      @Override
      public void addRecord(StreamRecord record, JsonNode event) {
        // A baseline has no transaction ID, and every snapshot contains ID 0.
        if (isImportCompleted
            || Imports.containsTransaction(snapshot, event.path("transactionId").asLong())) {
          rows.applyEvent(record.getPayload().getType(), alteredColumns.omitFromEvent(key, event));
        }
      }

      @Override
      public Optional<String> describeMismatch() {
        long missingCount =
            fingerprints.stream().filter(fingerprint -> !rows.removeRow(fingerprint)).count();
        return missingCount == 0 && rows.getRowCount() == 0
            ? Optional.empty()
            : Optional.of(
                "%d of the source's %d rows are not in the stream, and %d of the stream's rows are not in the source"
                    .formatted(missingCount, fingerprints.size(), rows.getRowCount()));
      }
    };
  }
}
