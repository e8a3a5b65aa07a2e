package io.pinlog.importer.verify;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ColumnNames;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.importer.connector.changelog.ChangeLogSource;
import io.pinlog.importer.source.LogOffsets;
import io.pinlog.importer.source.RowSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Compares a change log's lines, without redeliveries, with each stream's records, in order. */
final class LogComparison implements SourceComparison {
  private final ChangeLogSource source;
  private final ImportDefinition definition;

  /** Below a fence marker at the end of the log, where the feed waits for the cutover. */
  private long lastChangeOffset = -1;

  LogComparison(ChangeLogSource source, ImportDefinition definition) {
    if (definition.getFeatureLevel() <= 1) {
      throw new PinlogException(
          ErrorCode.UNKNOWN_VERSION,
          "Import %s began at feature level 1, whose records differ from those that this release reads from a log"
              .formatted(definition.getNamespace().getImportName()));
    }
    this.source = source;
    this.definition = definition;
  }

  @Override
  public long collectFingerprints(FingerprintFiles files) throws InterruptedException {
    source.readChanges(
        definition,
        record -> {
          if (record.hasFailure()) {
            throw new PinlogException(record.getFailure());
          }
          lastChangeOffset = record.getPosition().getOffset();
          files.addFingerprint(
              record.getKey(),
              computeFingerprint(record.getRequestId(), RowSet.parseJson(record.getData())));
        });
    return lastChangeOffset + 1;
  }

  @Override
  public StreamComparison startStream(String key, List<Long> fingerprints) {
    List<Long> expected = fingerprints.stream().distinct().toList();
    List<Long> found = new ArrayList<>();
    return new StreamComparison() {
      @Override
      public void addRecord(StreamRecord record, JsonNode event) {
        if (!record.getPayload().getType().equals(Imports.CHANGE_TYPE)) {
          return; // The empty baseline of a stream whose first change is quarantined.
        }
        String position = event.path("position").asText();
        // Records from an earlier pass have the offsets of the file before it was restored.
        if (found.size() < expected.size()
            || Long.parseLong(position, 0, position.indexOf(':'), 10)
                <= LogOffsets.getFileOffset(lastChangeOffset)) {
          found.add(computeFingerprint(record.getRequestId(), event));
        }
      }

      @Override
      public Optional<String> describeMismatch() {
        int position = Arrays.mismatch(expected.toArray(), found.toArray());
        return position < 0
            ? Optional.empty()
            : Optional.of(
                "the change log's %d events and the stream's %d records differ from position %d"
                    .formatted(expected.size(), found.size(), position));
      }
    };
  }

  @Override
  public JsonNode omitExcludedColumns(JsonNode event) {
    ColumnNames excluded = definition.getExcludedColumnsMap().get(event.path("table").asText());
    if (excluded == null) {
      return event;
    }
    ObjectNode copy = event.deepCopy();
    for (String image : List.of("before", "after")) {
      copy.set(image, RowSet.omitColumns(event.get(image), excluded.getNamesList()));
    }
    return copy;
  }

  static long computeFingerprint(String requestId, JsonNode change) {
    return RowSet.computeFingerprint(
        requestId + change.path("table") + change.path("before") + change.path("after"));
  }
}
