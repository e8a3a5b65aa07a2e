package io.pinlog.systemtests.gateway;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.CancelWorkflowRequest;
import io.pinlog.api.v1.GetResultRequest;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.WorkflowServiceGrpc;
import io.pinlog.client.Addresses;
import io.pinlog.client.DeployClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.monitoring.BrowserTests;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Replies, results, children and cancellation requests of the freight example, on each interface.
 */
@Timeout(180)
class TransportTest {
  private static final String QUOTE_DATA =
      "{\"customer\": \"Acme\", \"stops\": [\"Oslo\", \"Kiel\", \"Basel\"]}";
  private static final String QUOTE =
      "{'requestId': 'quote', 'type': 'QuoteRequested', 'schemaVersion': 1, 'data': %s}"
          .formatted(QUOTE_DATA);
  private static final String ACCEPTANCE =
      "{'requestId': 'accept', 'type': 'QuoteAccepted', 'schemaVersion': 1, 'data': {}}";

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          options -> options.setPartitionCount(1).addNodeArguments("--in-process-worker"));

  private final HttpTester http = new HttpTester(CLUSTER.getCluster().getNode(0).getAddress());

  @BeforeAll
  static void deployFreight() {
    await(
        new DeployClient(CLUSTER.getClient()).deployRelease(Examples.getReleaseJar("freight-v4")));
  }

  @Test
  void httpReturnsRepliesAndTheResultUntilTheDeletion(@TempDir Path archive) throws Exception {
    String path = "/v1/workflows/transport/http/result";
    JsonNode quote = http.sendPost(path + "/signals", QUOTE).expectSuccess();
    assertThat(quote.at("/reply/data/cents").asLong()).isEqualTo(90_000);
    JsonNode booking = http.sendPost(path + "/signals?waitMs=60000", ACCEPTANCE).expectSuccess();
    assertThat(booking.get("replyStatus").asText()).isEqualTo("SENT");
    assertThat(booking.at("/reply/data/references")).hasSize(2);
    assertThat(http.sendPost(path + "/signals", ACCEPTANCE).expectSuccess()).isEqualTo(booking);
    assertThat(http.sendGet(path + "/result?waitMs=10").status()).isEqualTo(202);
    http.sendGet(path + "/result?waitMs=-1").expectError(400, "INVALID_ARGUMENT", "waitMs");
    http.sendGet("/v1/workflows/transport/result")
        .expectError(404, "NOT_FOUND", "transport/result");
    http.sendPost("/v1/workflows/transport/http/signals", QUOTE).expectSuccess();
    assertThat(http.sendGet(path + "?waitMs=0").status()).isEqualTo(202);
    JsonNode query = http.sendGet(path).expectSuccess();
    assertThat(query.at("/tasks/0/name").asText()).isEqualTo("leg/http/result-0");

    http.sendPost(path + "/request-cancel", "{'requestId': 'stop'}").expectSuccess();
    JsonNode result = http.sendGet(path + "/result?waitMs=60000").expectSuccess();
    assertThat(result.get("status").asText()).isEqualTo("COMPLETED");
    assertThat(result.at("/state/phase").asText()).isEqualTo("CANCELLED");

    runCommand(
        "retention", "set", "transport", "--closed-after", "1s", "--archive", archive.toString());
    Awaitility.await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> http.sendGet(path).status() == 410);
    runCommand("retention", "remove", "transport");
    assertThat(http.sendGet(path + "/result").expectSuccess().get("state"))
        .isEqualTo(result.get("state"));
    runCommand("workflow", "delete", "transport/http/result", "--yes");
    http.sendGet(path + "/result").expectError(410, "STREAM_DELETED", "transport/http/result");
  }

  @Test
  void grpcAndTheCommandLineShareOneWorkflow() {
    ManagedChannel channel = Addresses.createChannelBuilder(http.address()).build();
    try {
      var workflows = WorkflowServiceGrpc.newBlockingStub(channel);
      assertThat(runCommand("workflow", "signal", "transport/g", "QuoteRequested", QUOTE_DATA))
          .contains("Reply: Quote (schema version 1) {\"cents\":90000}");
      var acceptance =
          SignalRequest.newBuilder()
              .setStreamId("transport/g")
              .setRequestId("accept")
              .setPayload(createPayload("QuoteAccepted", "{}"))
              .setWaitMs(60_000);
      String booking = workflows.signal(acceptance.build()).getReply().getData().toStringUtf8();
      assertThat(booking).contains("\"isConfirmed\":true");
      assertThat(
              runCommand(
                  "workflow",
                  "signal",
                  "transport/g",
                  "QuoteAccepted",
                  "--request-id=accept",
                  "--wait=60"))
          .contains(booking);

      runCommand("workflow", "request-cancel", "leg/g-0", "--request-id=stop");
      var retry = CancelWorkflowRequest.newBuilder().setStreamId("leg/g-0").setRequestId("stop");
      assertThat(workflows.requestCancellation(retry.build()).getPosition()).isPositive();
      var request = GetResultRequest.newBuilder().setStreamId("transport/g").setWaitMs(60_000);
      String state = workflows.getResult(request.build()).getState().toStringUtf8();
      assertThat(state).contains("CANCELLED");
      assertThat(runCommand("workflow", "result", "transport/g")).contains(state);
    } finally {
      channel.shutdownNow();
    }
  }

  @Test
  void waitForAResultSurvivesASplitAndAFailover() {
    WorkflowClient workflows = new WorkflowClient(CLUSTER.getClient());
    Duration wait = Duration.ofMinutes(2);
    await(
        workflows.sendSignal("transport/j", "quote", createPayload("QuoteRequested", QUOTE_DATA)));
    await(
        workflows.sendSignal("transport/j", "accept", createPayload("QuoteAccepted", "{}"), wait));
    CompletableFuture<GetWorkflowResponse> result = workflows.awaitResult("transport/j", wait);

    int childGroupId = CLUSTER.splitPartition(1);
    int groupId = Slots.computeSlot("transport/j") < Slots.COUNT / 2 ? 1 : childGroupId;
    LocalNode leader = CLUSTER.getCluster().findLeader(groupId).orElseThrow();
    leader.kill();
    try {
      await(workflows.sendSignal("leg/j-0", "arrive", createPayload("Arrived", "{}")));
      assertThat(result).isNotDone();
      await(workflows.sendSignal("leg/j-1", "arrive", createPayload("Arrived", "{}")));
      assertThat(await(result).getState().toStringUtf8()).contains("DELIVERED");
    } finally {
      leader.start();
      CLUSTER.getCluster().waitUntilHealthy();
    }
  }

  @Test
  void consoleSearchesAndLinksParentsAndChildren() throws Exception {
    String quote = QUOTE_DATA.replace("Acme", "Console");
    runCommand("workflow", "signal", "transport/console", "QuoteRequested", quote);
    runCommand("workflow", "signal", "transport/console", "QuoteAccepted", "--wait=60");
    runCommand("index", "create", "transport", "main", "--fields", "customer,cents,absent");
    BrowserTests.runFiles(
        "transport.test.js", Map.of("CONSOLE_URL", "http://" + http.address() + "/"));
  }

  private static Payload createPayload(String type, String json) {
    return Payload.newBuilder()
        .setType(type)
        .setSchemaVersion(1)
        .setData(ByteString.copyFromUtf8(json))
        .build();
  }

  private static String runCommand(String... arguments) {
    return CLUSTER.runCommand(arguments).requireSuccess().output();
  }
}
