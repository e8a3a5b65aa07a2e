package io.pinlog.audit.clients;

import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Operation;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.load.ZipfSampler;
import io.pinlog.testsupport.faults.WriteDelay;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Signals, queries and reads skewed workflows, to which new ones are added throughout the run. */
final class AccountClient {
  private static final int INITIAL_STREAM_COUNT = 100;

  private final RecordingClient client;
  private final AuditRecord record;
  private final String streamType;
  private final StreamReader reader;

  private final ZipfSampler sampler = new ZipfSampler(INITIAL_STREAM_COUNT);
  private final long creationNanos = System.nanoTime();

  AccountClient(RecordingClient client, AuditRecord record, String streamType) {
    this.client = client;
    this.record = record;
    this.streamType = streamType;
    this.reader = new StreamReader(client, record);
  }

  void createStreams() {
    for (int index = 0; index < INITIAL_STREAM_COUNT; index++) {
      client.sendSignal(streamType + "/" + index, Signals.createDeposit(1));
    }
  }

  /** Retries over changing routes, except for one signal in ten, which is sent once. */
  void sendSignal(SplittableRandom random) {
    SignalRequest signal =
        client.createSignal(drawStreamId(random), Signals.drawSignal(random, drawStreamId(random)));
    boolean retries = random.nextInt(10) > 0;
    RecordingClient.retryUntil(
        () -> client.sendSignal(client.drawConnection(random), signal),
        call -> !retries || !call.isRetryable());
  }

  /** Reuses an old or a recent request ID, half of the time with other data. */
  void repeatSignal(SplittableRandom random) {
    int count = record.signals.size();
    SignalRequest.Builder signal =
        record
            .signals
            .get(count - 1 - random.nextInt(random.nextBoolean() ? count : 10))
            .request()
            .toBuilder();
    if (random.nextBoolean()) {
      signal.setPayload(Signals.createDeposit(random.nextInt(1_000)));
    }
    // The scripted clients expect to be the only writers of their streams.
    if (signal.getStreamId().matches(streamType + "/[0-9]+")) {
      client.sendSignal(client.drawConnection(random), signal.build());
    }
  }

  /** Measures what an application sees through the Java client's own retries. */
  void timeSignal(SplittableRandom random) {
    Operation<?, ?> call = client.sendSignal(drawStreamId(random), Signals.createDeposit(1));
    record.writeDelays.add(new WriteDelay(call.streamId(), call.startNanos(), call.endNanos()));
  }

  void queryWorkflow(SplittableRandom random) {
    String streamId = drawStreamId(random);
    client.recordCall(
        record.queries,
        streamId,
        client.drawConnection(random),
        "query",
        executor -> new WorkflowClient(executor).getWorkflow(streamId));
  }

  void readStream(SplittableRandom random) {
    reader.readPage(drawStreamId(random), random);
  }

  void readSnapshot(SplittableRandom random) {
    List<ByteString> releases = List.copyOf(record.logicVersionsByRelease.keySet());
    reader.readSnapshot(drawStreamId(random), releases.get(random.nextInt(releases.size())));
  }

  void readProjection(SplittableRandom random) {
    readRow(drawStreamId(random));
  }

  Operation<String, AuditRecord.ProjectionRead> readRow(String streamId) {
    int slot = Slots.computeSlot(streamId);

    return client.recordCall(
        record.projectionReads,
        streamId,
        client.getRoutedConnection(),
        "projection row",
        executor ->
            new ProjectionClient(executor)
                .getRow(streamType, streamId)
                .thenApply(
                    view ->
                        new AuditRecord.ProjectionRead(
                            view.getPartitionsList().stream()
                                .filter(partition -> Slots.containsSlot(partition.getSlots(), slot))
                                .findFirst()
                                .orElseThrow()
                                .getWatermark(),
                            view.getRowsCount() == 0
                                ? ByteString.EMPTY
                                : view.getRows(0).getValue())));
  }

  private String drawStreamId(RandomGenerator random) {
    long elapsedSeconds = Duration.ofNanos(System.nanoTime() - creationNanos).toSeconds();
    long index =
        switch (random.nextInt(20)) {
          case 0 -> INITIAL_STREAM_COUNT + elapsedSeconds;
          case 1, 2 -> random.nextLong(INITIAL_STREAM_COUNT + elapsedSeconds);
          default -> sampler.drawIndex(random);
        };
    return streamType + "/" + index;
  }
}
