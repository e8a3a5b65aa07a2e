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
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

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

  private RestoredLogCheck() {}

  /** Reads the whole log and every stream. No importer may be writing. */
  public static Result compareLog(
      ChangeLogSource source, ImportDefinition definition, BucketClient buckets)
      throws IOException, InterruptedException {
    ImportNamespace namespace = definition.getNamespace();
    String prefix = namespace.getStreamPrefix();
    StoreClient store = new StoreClient(buckets.getExecutor());
    List<BucketState> states = buckets.listBuckets();
    Set<Result> results = EnumSet.of(Result.APPENDABLE);
    try (FingerprintFiles files = new FingerprintFiles(prefix, Slots.ALL)) {
      new LogComparison(source, definition).collectFingerprints(files);
      for (int range = 0;
          range < FingerprintFiles.RANGE_COUNT && !results.contains(Result.REWRITTEN);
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
                          fingerprintsByKey.getOrDefault(key, List.of()).stream()
                              .distinct()
                              .toList(),
                          store
                              .scanRecords(prefix + key, 0)
                              .filter(record -> record.getLogIndex() > retractionLogIndex));
                    }))
            .forEach(results::add);
      }
    }
    return Collections.max(results);
  }

  private static Result compareStream(List<Long> logged, Stream<StreamRecord> records) {
    List<Long> stored =
        records
            .map(
                record ->
                    LogComparison.computeFingerprint(
                        record.getRequestId(), RowSet.parseJson(record.getPayload().getData())))
            .toList();
    if (!new HashSet<>(logged).containsAll(stored)) {
      return Result.REWRITTEN;
    }
    return logged.subList(0, stored.size()).equals(stored)
        ? Result.APPENDABLE
        : Result.OUT_OF_ORDER;
  }
}
