package io.pinlog.audit.clients;

import static io.pinlog.client.Futures.await;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Operation;
import io.pinlog.client.ProjectionClient;
import io.pinlog.client.StoreClient;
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
  private static final int RESET_STREAM_COUNT = 8;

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

  /** Uses streams of its own, which get only deposits and so have no tasks. */
  void resetWorkflow(SplittableRandom random) {
    String streamId = streamType + "/reset-" + random.nextInt(RESET_STREAM_COUNT);
    Operation<SignalRequest, SignalResponse> target =
        client.sendSignal(streamId, Signals.createDeposit(random.nextInt(1_000)));
    if (!target.isSuccessful()) {
      return;
    }
    client.sendSignal(streamId, Signals.createDeposit(1));
    ResetWorkflowRequest request =
        ResetWorkflowRequest.newBuilder()
            .setStreamId(streamId)
            .setRequestId(client.createRequestId())
            .setToPosition(target.getResponse().getPosition())
            .build();
    try {
      StreamRecord reset =
          await(new WorkflowClient(client.getClient()).resetWorkflow(request)).getRecord();
      StreamRecord stored =
          await(new StoreClient(client.getClient()).readStream(streamId, reset.getPosition()))
              .getRecords(0);
      record.addProbe(
          Check.RESET_MATCHES_THE_MODEL,
          streamId,
          List.of(request.getToPosition(), Hashes.formatHex(reset.getDigest())),
          List.of(stored.getReset().getTargetPosition(), Hashes.formatHex(stored.getDigest())));
    } catch (PinlogException e) {
      // The state names its release, so the two releases of a takeover never agree on it.
      boolean isInTakeover =
          e.getCode() == ErrorCode.CONFLICT
              && e.getFailure().getMessage().contains("the two releases of the takeover");
      if (!e.isRetryable() && !isInTakeover) {
        throw e;
      }
    }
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
