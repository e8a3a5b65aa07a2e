package io.pinlog.worker;

import static io.pinlog.client.Futures.await;
import static io.pinlog.worker.TestPartition.assignVersion;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.GetWorkflowRequest;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.Task;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;

/** Deploys a logic whose signals list the replies, children and effects that it decides. */
abstract class FamilyTestBase extends WorkerTestBase {
  static final String SOURCE = AccountReleases.readSource("Family");
  static final ByteString FAMILY = AccountReleases.compileRelease(SOURCE);
  static final String SECOND_SOURCE =
      SOURCE
          .replace("version = 1", "version = 2")
          .replace(
              "// MIGRATION", "@Migration(from = 1) static State migrate(State s) { return s; }");

  private static final Pattern STRING_PATTERN = Pattern.compile("\"([^\"]*)\"");

  @BeforeEach
  @Override
  void startWorker() {
    partition.deployVersions(assignVersion(1, FAMILY));
    worker = partition.startWorker();
  }

  static Payload createRun(String... actions) {
    return TestWorker.createPayload("Run", "{'actions':['" + String.join("','", actions) + "']}");
  }

  SignalResponse runActions(String streamId, String... actions) {
    return await(worker.client.sendSignal(streamId, createRequestId(), createRun(actions)));
  }

  static String createRequestId() {
    return UUID.randomUUID().toString();
  }

  static ResetWorkflowRequest.Builder createReset(String streamId) {
    return ResetWorkflowRequest.newBuilder().setStreamId(streamId).setRequestId(createRequestId());
  }

  List<String> getLog(String streamId) {
    String state = await(worker.client.getWorkflow(streamId)).getState().toStringUtf8();
    return STRING_PATTERN
        .matcher(state.substring(state.indexOf('['), state.indexOf("\"replies\"")))
        .results()
        .map(entry -> entry.group(1))
        .toList();
  }

  void waitForLog(String streamId, String... expectedEntries) {
    waitUntil(
        () ->
            partition.getHead(streamId).getNextPosition() > 0
                && getLog(streamId).size() >= expectedEntries.length);
    assertThat(getLog(streamId)).containsExactlyInAnyOrder(expectedEntries);
  }

  List<Task> listTasks(String streamId) {
    var request = GetWorkflowRequest.newBuilder().setStreamId(streamId).setIncludeTasks(true);
    return await(worker.client.getWorkflow(request.build())).getTasks().getTasksList();
  }

  void waitForTasks(String streamId, String... expectedIds) {
    waitUntil(
        () ->
            listTasks(streamId).stream()
                .map(Task::getTaskId)
                .toList()
                .equals(List.of(expectedIds)));
  }

  void migrateStream(String streamId) {
    worker
        .runtime
        .getContext()
        .migrateStream(streamId, createRequestId(), Set.of(1), 2, /* dryRun= */ false, _ -> {});
  }
}
