package io.pinlog.systemtests.compatibility;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import io.pinlog.api.FeatureLevels;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Request;
import io.pinlog.client.PinlogClient;
import io.pinlog.local.cluster.LocalCluster;
import io.pinlog.local.cluster.LocalClusterOptions;
import io.pinlog.testsupport.faults.NextBuild;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** At feature level 3, a partition stores no refusal, so its leader fences earlier attempts. */
class ThirdLevelRefusalTest {
  private static final String STREAM_ID = "undeployed/a";

  @Test
  void attemptThatIsOlderThanARefusalDoesNotExecute(@TempDir Path directory) throws IOException {
    LocalClusterOptions options =
        new LocalClusterOptions(directory.resolve("cluster"))
            .setNodeCount(1)
            .setPartitionCount(1)
            .setBuildDirectory(
                NextBuild.compilePreviousLevelBuild(directory, FeatureLevels.THIRD_LEVEL));
    try (LocalCluster cluster = LocalCluster.start(options);
        PinlogClient client = cluster.connectClient()) {
      assertThat(sendSignal(client, 0).getCode()).isEqualTo(ErrorCode.NOT_FOUND);

      assertThat(sendSignal(client, 600_000).getReason())
          .isEqualTo(Protocol.ATTEMPT_SUPERSEDED_REASON);
    }
  }

  private static Failure sendSignal(PinlogClient client, int pauseMs) {
    Request.Builder request =
        Request.newBuilder().setSlot(Slots.computeSlot(STREAM_ID)).setMaxDelayMs(pauseMs);
    request
        .getWorkflowBuilder()
        .getSignalBuilder()
        .setStreamId(STREAM_ID)
        .setRequestId("withdrawal")
        .getPayloadBuilder()
        .setType("Withdraw")
        .setSchemaVersion(1)
        .setData(ByteString.copyFromUtf8("{}"));
    return catchThrowableOfType(PinlogException.class, () -> await(client.execute(request.build())))
        .getFailure();
  }
}
