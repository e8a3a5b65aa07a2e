package io.pinlog.cli.warmup;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Payload;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.WorkflowClient;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/** Sends skewed signals and queries to the workflows of {@link TrainingLogic}. Blocks. */
final class TrainingLoad {
  private static final int STREAM_COUNT = 300;
  private static final int BURST_SIGNAL_COUNT = 100;

  private final WorkflowClient workflows;
  private final SplittableRandom random = new SplittableRandom(0);
  private int signalCount;

  TrainingLoad(PinlogClient client) {
    workflows = new WorkflowClient(client);
  }

  void sendBursts(int burstCount) {
    List<String> startedIds = new ArrayList<>();
    for (int burst = 0; burst < burstCount; burst++) {
      List<CompletableFuture<?>> responses = new ArrayList<>();
      // The streams of the previous burst exist, and some of them get another signal now.
      startedIds.forEach(streamId -> responses.add(workflows.getWorkflow(streamId)));
      startedIds.clear();
      for (int index = 0; index < BURST_SIGNAL_COUNT; index++) {
        String streamId = "training/" + random.nextInt(1 + random.nextInt(STREAM_COUNT));
        responses.add(sendSignal(streamId));
        startedIds.add(streamId);
      }
      responses.forEach(Futures::await);
    }
  }

  private CompletableFuture<?> sendSignal(String streamId) {
    String json = "{\"number\":%d,\"item\":\"%064x\"}".formatted(++signalCount, random.nextLong());
    return workflows.sendSignal(
        streamId,
        Integer.toString(signalCount),
        Payload.newBuilder()
            .setType("Update")
            .setSchemaVersion(1)
            .setData(ByteString.copyFromUtf8(json))
            .build());
  }
}
