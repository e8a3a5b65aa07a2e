package io.pinlog.audit.clients;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.LoadStreamRequest;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.ReadStreamResponse;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Operation;
import io.pinlog.client.StoreClient;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;

/** Reads pages and snapshots of any stream. Thread-safe. */
final class StreamReader {
  private final RecordingClient client;
  private final AuditRecord record;
  private final Map<String, Long> lastPositions = new ConcurrentHashMap<>();

  StreamReader(RecordingClient client, AuditRecord record) {
    this.client = client;
    this.record = record;
  }

  /** Usually reads the end of the stream, where a stale read shows, and otherwise old records. */
  void readPage(String streamId, RandomGenerator random) {
    long lastPosition = lastPositions.getOrDefault(streamId, 0L);
    boolean readsEnd = random.nextInt(5) > 0;
    ReadStreamRequest request =
        ReadStreamRequest.newBuilder()
            .setStreamId(streamId)
            .setFromPosition(readsEnd ? lastPosition : random.nextLong(lastPosition + 1))
            .setMaxRecordCount(readsEnd ? 100 : 3)
            .build();
    Operation<ReadStreamRequest, ReadStreamResponse> read =
        client.recordCall(
            record.reads,
            streamId,
            client.drawConnection(random),
            request,
            executor -> new StoreClient(executor).readStream(request));
    if (read.isSuccessful() && read.getResponse().getRecordsCount() > 0) {
      lastPositions.merge(
          streamId, read.getResponse().getRecordsList().getLast().getPosition(), Math::max);
    }
  }

  void readSnapshot(String streamId, ByteString release) {
    LoadStreamRequest request =
        LoadStreamRequest.newBuilder().setStreamId(streamId).setRelease(release).build();
    client.recordCall(
        record.snapshotReads,
        streamId,
        client.getRoutedConnection(),
        request,
        executor ->
            new StoreClient(executor)
                .loadStream(request)
                .thenApply(LoadStreamResponse::getSnapshot));
  }
}
