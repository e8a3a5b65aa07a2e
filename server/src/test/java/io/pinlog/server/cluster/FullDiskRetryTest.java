package io.pinlog.server.cluster;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Failures;
import io.pinlog.api.Outcomes;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.AppendResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StoreCommand;
import io.pinlog.api.v1.StoreResponse;
import io.pinlog.server.disk.FullDiskAdmission;
import io.pinlog.server.group.LocalGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A partition without disk space answers the retries of decided requests, and stores nothing. */
class FullDiskRetryTest {
  private static final String STREAM = "log/a";
  private static final Response DISK_FULL = Failures.createResponse(ErrorCode.DISK_FULL, "test");

  @TempDir Path directory;

  @Test
  void retryGetsItsOriginalResult() throws IOException {
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster.startCluster(1);
      LocalGroup group = cluster.nodes.getFirst().node.findGroupBySlot(Slots.computeSlot(STREAM));
      StoreCommand.Builder command = StoreCommand.newBuilder();
      command.getDeclareStreamTypeBuilder().setStreamType("log");
      executeCommand(group, createRequest(command));
      command.getHandoffBuilder().setRequestId("h").setStreamId(STREAM).setNewOwner("test");
      long epoch = executeCommand(group, createRequest(command)).getHandoff().getEpoch();
      AppendResponse original = executeCommand(group, createAppend(epoch, 0, "a")).getAppend();
      executeCommand(group, createRefusal("stored"));
      FullDiskAdmission admission =
          new FullDiskAdmission(group::executeCommands, group::executeQueries, DISK_FULL);

      List<Response> responses =
          await(
              admission.executeCommands(
                  List.of(
                      createAppend(epoch, 1, "b"),
                      createAppend(epoch, 0, "a"),
                      createRequest(command),
                      createAppend(epoch, 1, "c", "a"),
                      createRefusal("stored"),
                      createRefusal("new"),
                      createAppend(epoch, 1, Outcomes.DELETION_ID_PREFIX + "stored"))));

      assertThat(responses.get(0)).isEqualTo(DISK_FULL);
      assertThat(responses.get(1).getStore().getAppend())
          .isEqualTo(original.toBuilder().setDuplicate(true).build());
      assertThat(responses.get(2).getStore().getHandoff().getEpoch()).isEqualTo(epoch);
      assertThat(responses.get(3).getFailure().getCode()).isEqualTo(ErrorCode.CONFLICT);
      assertThat(responses.get(4).getStore().getStoreOutcome().getDuplicate()).isTrue();
      assertThat(responses.subList(5, 7)).containsOnly(DISK_FULL);
      assertThat(executeCommand(group, createAppend(epoch, 1, "b")).getAppend().getDuplicate())
          .isFalse();
    }
  }

  private static StoreResponse executeCommand(LocalGroup group, Request command) {
    return TestCluster.requireSuccess(await(group.executeCommands(List.of(command))).getFirst())
        .getStore();
  }

  private static Request createAppend(long epoch, long position, String... requestIds) {
    StoreCommand.Builder command = StoreCommand.newBuilder();
    var append =
        command
            .getAppendBuilder()
            .setStreamId(STREAM)
            .setEpoch(epoch)
            .setExpectedPosition(position);
    for (String requestId : requestIds) {
      append
          .addRecordsBuilder()
          .setRequestId(requestId)
          .setPayload(Payload.newBuilder().setType("Added").setSchemaVersion(1));
    }
    return createRequest(command);
  }

  private static Request createRefusal(String requestId) {
    StoreCommand.Builder command = StoreCommand.newBuilder();
    command
        .getStoreOutcomeBuilder()
        .setStreamId(STREAM)
        .setRequestId(Outcomes.DELETION_ID_PREFIX + requestId)
        .getOutcomeBuilder()
        .setOperation("delete")
        .setTimeMs(1)
        .setRefusal(Failures.createFailure(ErrorCode.CONFLICT, "test"));
    return createRequest(command);
  }

  private static Request createRequest(StoreCommand.Builder command) {
    return Request.newBuilder().setSlot(Slots.computeSlot(STREAM)).setStoreCommand(command).build();
  }
}
