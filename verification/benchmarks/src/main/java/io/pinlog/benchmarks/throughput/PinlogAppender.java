package io.pinlog.benchmarks.throughput;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.client.StoreClient;
import io.pinlog.client.StreamTypeEpochs;
import io.pinlog.local.load.Acknowledgement;
import java.util.concurrent.CompletableFuture;

/** Appends through the Java client. */
final class PinlogAppender implements Appender {
  private static final String STREAM_TYPE = "bench";

  private final StoreClient store;
  private final StreamTypeEpochs epochs;
  private final String streamIdPrefix;

  /** Acquires the stream type. Appends go through {@code executor}. */
  PinlogAppender(ScenarioRun run, RequestExecutor executor) {
    store = new StoreClient(executor);
    epochs = await(new StoreClient(run.client()).acquireStreamType(STREAM_TYPE, run.keyPrefix()));
    streamIdPrefix = STREAM_TYPE + "/" + run.keyPrefix() + "-";
  }

  @Override
  public String getStreamIdPrefix() {
    return streamIdPrefix;
  }

  @Override
  public long getEpoch(String streamId) {
    return epochs.getEpoch(streamId);
  }

  @Override
  public CompletableFuture<Acknowledgement> appendEvent(
      int streamIndex, long epoch, long position, String requestId, Payload payload) {
    return store
        .appendRecords(
            AppendRequest.newBuilder()
                .setStreamId(streamIdPrefix + streamIndex)
                .setEpoch(epoch)
                .setExpectedPosition(position)
                .addRecords(StreamRecord.newBuilder().setRequestId(requestId).setPayload(payload))
                .build())
        .thenApply(response -> new Acknowledgement(response.getPosition(), response.getEpoch(), 0));
  }
}
