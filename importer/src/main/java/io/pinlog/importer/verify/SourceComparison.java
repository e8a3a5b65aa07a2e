package io.pinlog.importer.verify;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.v1.StreamRecord;
import java.util.List;
import java.util.Optional;

/** Compares streams with one kind of source, which may keep changing meanwhile. */
interface SourceComparison {
  /** Reads the source, and returns the offset that the import must reach before the comparison. */
  long collectFingerprints(FingerprintFiles files) throws InterruptedException;

  /** Thread-safe. {@code fingerprints} are those that were collected for {@code key}. */
  StreamComparison startStream(String key, List<Long> fingerprints);

  /** Returns {@code event} with the columns by which a before-image identifies its row. */
  default JsonNode omitExcludedColumns(JsonNode event) {
    return event;
  }

  interface StreamComparison {
    void addRecord(StreamRecord record, JsonNode event);

    Optional<String> describeMismatch();
  }
}
