package io.pinlog.importer;

import com.google.protobuf.ByteString;
import io.pinlog.api.Imports;
import io.pinlog.api.v1.Baseline;
import io.pinlog.api.v1.FeedRecord;
import io.pinlog.api.v1.ImportCommand;
import io.pinlog.api.v1.ImportDefinition;
import io.pinlog.api.v1.RestartStreamRequest;
import io.pinlog.api.v1.RowTotals;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.importer.connector.changelog.ChangeLogSource;
import io.pinlog.importer.copy.RowRetractor;
import io.pinlog.importer.source.RestartPositions;
import io.pinlog.importer.state.BucketClient;
import io.pinlog.importer.verify.RestoredLogCheck;
import io.pinlog.importer.verify.RestoredLogCheck.StreamResult;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Retracts the streams in which a change log's restored line belongs before a stored change, so
 * that the next pass appends their changes in order. Every other stream keeps its history.
 */
final class StreamRestarter {
  /** Bounds the size of the definition, which has an entry for each restarted stream. */
  private static final int MAX_STREAM_COUNT = 10_000;

  private static final int MAX_COMMAND_BYTES = 8 << 20;
  private static final ByteString EMPTY_RETRACTION = ByteString.copyFromUtf8("{\"tables\":{}}");

  /** The inverse of what the changes with {@code requestIds} have added to their bucket. */
  private record Inverse(
      Set<String> requestIds, Map<Long, Long> totals, Map<Long, Long> fingerprints) {
    void addChange(FeedRecord change) {
      // The bucket has counted only the first delivery.
      if (!requestIds.remove(change.getRequestId())) {
        return;
      }
      Map<Long, Long> deltas = new HashMap<>();
      Imports.addTotals(deltas, change.getTotalDeltas());
      deltas.forEach((id, delta) -> totals.merge(id, -delta, Long::sum));
      if (change.hasBeforeFingerprint()) {
        // The bucket has removed the first of these that an earlier change had added.
        long removed =
            Stream.concat(
                    Stream.of(change.getBeforeFingerprint()),
                    change.getAlternativeBeforeFingerprintsList().stream())
                .filter(fingerprint -> fingerprints.getOrDefault(fingerprint, 0L) < 0)
                .findFirst()
                .orElse(change.getBeforeFingerprint());
        fingerprints.merge(removed, 1L, Long::sum);
      }
      if (change.hasAfterFingerprint()) {
        fingerprints.merge(change.getAfterFingerprint(), -1L, Long::sum);
      }
    }
  }

  private final ChangeLogSource source;
  private final ImportDefinition definition;
  private final BucketClient buckets;
  private final StoreClient store;
  private final String streamPrefix;

  /** {@code buckets} must have acquired every bucket, so that no other importer writes. */
  StreamRestarter(ChangeLogSource source, ImportDefinition definition, BucketClient buckets) {
    this.source = source;
    this.definition = definition;
    this.buckets = buckets;
    this.store = new StoreClient(buckets.getExecutor());
    this.streamPrefix = definition.getNamespace().getStreamPrefix();
  }

  /**
   * Returns the definition's next {@code restart_positions}, or empty if the streams are too many
   * or one is too large. After an interruption, the next comparison finds the retractions.
   */
  Optional<Map<Long, Long>> restartStreams(List<StreamResult> streams) throws InterruptedException {
    if (streams.size() > MAX_STREAM_COUNT) {
      return Optional.empty();
    }
    Map<Long, Long> positions = new HashMap<>();
    Map<String, Inverse> inversesByKey = new TreeMap<>();
    for (StreamResult stream : streams) {
      positions.put(RestartPositions.computeId(stream.key()), stream.restartPosition());
      if (stream.result() == RestoredLogCheck.Result.OUT_OF_ORDER) {
        inversesByKey.put(
            stream.key(),
            new Inverse(readRequestIds(stream.key()), new TreeMap<>(), new TreeMap<>()));
      }
    }
    if (inversesByKey.isEmpty()) {
      return Optional.of(positions);
    }
    source.readChanges(
        definition,
        change -> {
          Inverse inverse = inversesByKey.get(change.getKey());
          if (inverse != null) {
            inverse.addChange(change);
          }
        });
    RowRetractor retractor = new RowRetractor(buckets, /* maxRowsPerSecond= */ 0);
    for (Map.Entry<String, Inverse> stream : inversesByKey.entrySet()) {
      RestartStreamRequest request = createRequest(retractor, stream.getKey(), stream.getValue());
      if (request.getSerializedSize() > MAX_COMMAND_BYTES) {
        return Optional.empty();
      }
      Futures.await(
          buckets.sendCommand(
              Imports.computeBucket(definition.getNamespace(), request.getKey()),
              ImportCommand.newBuilder().setRestartStream(request)));
      positions.put(
          RestartPositions.computeId(request.getKey()),
          request.getPosition() + request.getRetractionsCount());
    }
    return Optional.of(positions);
  }

  /** The log's changes have none of the IDs from before an earlier retraction. */
  private Set<String> readRequestIds(String key) {
    return store
        .scanRecords(streamPrefix + key, 0)
        .map(StreamRecord::getRequestId)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private RestartStreamRequest createRequest(RowRetractor retractor, String key, Inverse inverse) {
    StreamHead head = Futures.await(store.loadHead(streamPrefix + key)).getHead();
    List<ByteString> retractions =
        retractor.encodeCurrentRows(head).stream().map(Baseline::getData).toList();
    return RestartStreamRequest.newBuilder()
        .setKey(key)
        .setPosition(head.getNextPosition())
        .addAllRetractions(retractions.isEmpty() ? List.of(EMPTY_RETRACTION) : retractions)
        .setTimeMs(buckets.getEnvironment().getTimeMs())
        .setTotalDeltas(encodeDeltas(inverse.totals()))
        .setFingerprintDeltas(encodeDeltas(inverse.fingerprints()))
        .build();
  }

  private static RowTotals.Builder encodeDeltas(Map<Long, Long> deltasById) {
    RowTotals.Builder deltas = RowTotals.newBuilder();
    deltasById.forEach(
        (id, delta) -> {
          if (delta != 0) {
            deltas.addIds(id).addValues(delta);
          }
        });
    return deltas;
  }
}
