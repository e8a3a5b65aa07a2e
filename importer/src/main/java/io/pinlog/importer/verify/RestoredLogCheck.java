package io.pinlog.importer.verify;

import io.pinlog.api.Imports;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.BucketState;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.ImportNamespace;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.StoreClient;
import io.pinlog.importer.connector.changelog.ChangeLogSource;
import io.pinlog.importer.source.RowSet;
import io.pinlog.importer.state.BucketClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;

/** Finds out whether a change log that was edited still holds every change that was imported. */
public final class RestoredLogCheck {
  private static final int CONCURRENT_STREAM_COUNT = 128;

  /** In order of severity. */
  public enum Result {
    /** In each stream, the log's other changes follow the stored ones. */
    APPENDABLE,
    /** A stream lacks a change that precedes one of its records. */
    OUT_OF_ORDER,
    /** A stored change is not in the log. */
    REWRITTEN
  }

  /**
   * The comparison of one stream.
   *
   * @param restartPosition follows the stream's last retraction in this generation; 0 without one
   */
  public record StreamResult(String key, Result result, long restartPosition) {}

  private RestoredLogCheck() {}

  /**
   * Reads the whole log and every stream. No importer may be writing. Returns the streams that were
   * restarted or are not {@code APPENDABLE}, and may omit some once one is {@code REWRITTEN}.
   */
  public static List<StreamResult> compareLog(
      ChangeLogSource source, ImportDefinition definition, BucketClient buckets)
      throws IOException, InterruptedException {
    ImportNamespace namespace = definition.getNamespace();
    String prefix = namespace.getStreamPrefix();
    StoreClient store = new StoreClient(buckets.getExecutor());
    List<BucketState> states = buckets.listBuckets();
    List<StreamResult> results = new ArrayList<>();
    try (FingerprintFiles files = new FingerprintFiles(prefix, Slots.ALL)) {
      new LogComparison(source, definition).collectFingerprints(files);
      for (int range = 0;
          range < FingerprintFiles.RANGE_COUNT && getWorstResult(results) != Result.REWRITTEN;
          range++) {
        Map<String, List<Long>> fingerprintsByKey = files.readRange(range);
        store
            .scanStreams(
                ListStreamsRequest.newBuilder()
                    .setSlots(Imports.computeSlots(FingerprintFiles.RANGE_COUNT, range))
                    .setStreamIdPrefix(prefix)
                    .build())
            .map(head -> head.getStreamId().substring(prefix.length()))
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_STREAM_COUNT,
                    key -> {
                      long retractionLogIndex =
                          states.get(Imports.computeBucket(namespace, key)).getRetractionLogIndex();
                      return compareStream(
                          key,
                          fingerprintsByKey.getOrDefault(key, List.of()).stream()
                              .distinct()
                              .toList(),
                          store
                              .scanRecords(prefix + key, 0)
                              .filter(record -> record.getLogIndex() > retractionLogIndex)
                              .iterator());
                    }))
            .filter(stream -> stream.result() != Result.APPENDABLE || stream.restartPosition() > 0)
            .forEach(results::add);
      }
    }
    return results;
  }

  public static Result getWorstResult(List<StreamResult> results) {
    return results.stream()
        .map(StreamResult::result)
        .max(Comparator.naturalOrder())
        .orElse(Result.APPENDABLE);
  }

  private static StreamResult compareStream(
      String key, List<Long> logged, Iterator<StreamRecord> records) {
    List<Long> stored = new ArrayList<>();
    long restartPosition = 0;
    while (records.hasNext()) {
      StreamRecord record = records.next();
      if (record.getPayload().getType().equals(Imports.RETRACTION_TYPE)) {
        stored.clear();
        restartPosition = record.getPosition() + 1;
      } else {
        stored.add(
            LogComparison.computeFingerprint(
                record.getRequestId(), RowSet.parseJson(record.getPayload().getData())));
      }
    }
    if (!new HashSet<>(logged).containsAll(stored)) {
      return new StreamResult(key, Result.REWRITTEN, restartPosition);
    }
    boolean isPrefix = logged.subList(0, stored.size()).equals(stored);
    return new StreamResult(
        key, isPrefix ? Result.APPENDABLE : Result.OUT_OF_ORDER, restartPosition);
  }
}
