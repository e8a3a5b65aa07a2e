package io.pinlog.systemtests.gateway;

import static io.pinlog.client.Futures.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.SearchRequest;
import io.pinlog.api.v1.SearchResponse;
import io.pinlog.api.v1.SearchServiceGrpc;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.client.Addresses;
import io.pinlog.client.DeployClient;
import io.pinlog.client.RetentionClient;
import io.pinlog.client.SearchClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An index follows every change of a query result, on each interface. */
@Timeout(180)
class SearchTest {
  private static final int ORDER_COUNT = 1200;
  private static final String LOGIC =
      """
      import io.pinlog.sdk.*;
      record Put(String customer, long cents) {}
      record View(String customer, long cents $FIELD) {}
      @Workflow(type = "order", version = $VERSION, startsOn = Put.class)
      class Order implements Logic<Put, Put> {
        public Put applyEvent(Put state, Put put, Context context) { return put; }
        public View createView(Put state) { return new View(state.customer(), state.cents() $VALUE); }
        $MIGRATION
      }
      """;

  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(
          options -> options.setPartitionCount(2).addNodeArguments("--in-process-worker"));

  private final WorkflowClient workflows = new WorkflowClient(CLUSTER.getClient());
  private final SearchClient search = new SearchClient(CLUSTER.getClient());
  private final HttpTester http = new HttpTester(CLUSTER.getCluster().getNode(0).getAddress());

  @TempDir Path directory;

  @Test
  void indexFollowsStepsRolloutsRepairsSplitsAndDeletions() throws Exception {
    await(new DeployClient(CLUSTER.getClient()).deployRelease(buildRelease(1, false)));
    IntStream.range(0, ORDER_COUNT)
        .mapToObj(index -> putOrder(index, "c" + index % 3, index))
        .toList()
        .forEach(CompletableFuture::join);
    getPage("cents > 1", "").expectError(400, "INVALID_ARGUMENT", "pinlog index create order");
    assertThat(runCommand("index", "create", "order", "main", "--fields", "customer,cents,large"))
        .containsPattern("1200 +ready");

    checkInterfaces();
    checkPagesAcrossASplit();

    await(putOrder(7, "other", 5));
    assertThat(listIds("customer = 'other'")).containsExactly("order/7");
    var reset = ResetWorkflowRequest.newBuilder().setStreamId("order/7").setRequestId("reset");
    await(workflows.resetWorkflow(reset.setToPosition(0).build()));
    assertThat(listIds("customer = 'other'")).isEmpty();

    await(workflows.cancelWorkflow("order/7", "cancel", ""));
    assertThat(getPage("cents = 7", "&status=OPEN").expectSuccess().get("workflows")).isEmpty();
    assertThat(getPage("cents = 7", "&status=CANCELLED").expectSuccess().get("workflows"))
        .hasSize(1);
    await(new RetentionClient(CLUSTER.getClient()).deleteWorkflow("order/7"));
    assertThat(listIds("cents >= 6 AND cents <= 8")).containsExactly("order/6", "order/8");

    assertThat(countLarge()).containsExactly(0L, ORDER_COUNT - 1L);
    await(new DeployClient(CLUSTER.getClient()).deployTakeover(buildRelease(1, true)));
    assertThat(countLarge()).containsExactly(200L, 0L);
    runCommand("rollback", "order");
    assertThat(countLarge()).containsExactly(0L, ORDER_COUNT - 1L);

    await(new DeployClient(CLUSTER.getClient()).deployRelease(buildRelease(2, true)));
    runCommand("workflow", "migrate", "order", "--from=1", "--to=2", "--accept-change=cents");
    assertThat(listIds("cents > 100")).isEmpty();

    runCommand("index", "delete", "order", "main");
    getPage("cents > 1", "").expectError(400, "INVALID_ARGUMENT", "pinlog index create order");
  }

  @Test
  void closedWorkflowKeepsItsRowWhileATakeoverChangesItsResult() throws Exception {
    String source =
        """
        import io.pinlog.sdk.*;
        record Put(long cents) {}
        @Workflow(application = "fee", type = "fee", version = 1, startsOn = Put.class)
        class Fee implements Logic<Put, Put> {
          public Put applyEvent(Put state, Put put, Context context) {
            return context.completeWorkflow(new Put(put.cents() + %d));
          }
        }
        """;
    DeployClient deploys = new DeployClient(CLUSTER.getClient());
    await(deploys.deployRelease(compileRelease(source.formatted(0))));
    await(sendPut("fee/1", "{\"cents\": 14}"));
    runCommand("index", "create", "fee", "main", "--fields", "cents");

    // The second takeover makes the first release a former shadow.
    for (int addedCents : List.of(100, 200)) {
      await(deploys.deployTakeover(compileRelease(source.formatted(addedCents))));
      var request = createRequest("cents = 14").setStreamType("fee");
      assertThat(search.searchWorkflows(request.build()).getHeadsList()).hasSize(1);
    }
    runCommand("index", "delete", "fee", "main");
  }

  @Test
  void divergedWorkflowKeepsItsTimeAfterARollback() throws Exception {
    String source =
        """
        import io.pinlog.sdk.*;
        record Put(java.time.OffsetDateTime due) {}
        record Seen() {}
        @Workflow(application = "bill", type = "bill", version = 1, startsOn = Put.class)
        class Bill implements Logic<Put, Put> {
          public Put applyEvent(Put state, Put put, Context context) { %s return put; }
        }
        """;
    DeployClient deploys = new DeployClient(CLUSTER.getClient());
    await(deploys.deployRelease(compileRelease(source.formatted(""))));
    runCommand("index", "create", "bill", "main", "--fields", "due");
    await(
        deploys.deployTakeover(compileRelease(source.formatted("context.emitEvent(new Seen());"))));
    runCommand("finalize", "bill");
    await(sendPut("bill/1", "{\"due\": \"2027-01-10T18:00+09:00\"}"));
    runCommand("rollback", "bill", "--to", "1");

    var request = createRequest("due < '2027-01-10T12:00:00Z'").setStreamType("bill");
    assertThat(search.searchWorkflows(request.build()).getHeadsList())
        .extracting(StreamHead::getStreamId)
        .containsExactly("bill/1");
    http.sendGet("/v1/workflows?type=bill&where=" + URLEncoder.encode("due <= '2027-01-10'", UTF_8))
        .expectError(400, "INVALID_ARGUMENT", "a time with an offset");
  }

  /**
   * The view of the first workflow fails in the way that {@code statement} says, until its next
   * step.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "while (state.cents() == 0) {}",
        "if (state.cents() == 0) { throw new IllegalStateException(); }",
        "var blocks = new java.util.ArrayList<long[]>(); while (state.cents() == 0) { blocks.add(new long[1 << 16]); }"
      })
  void searchFailsWhileAWorkflowThatMayMatchHasNoRow(String statement) throws Exception {
    String type = "slow" + statement.length();
    String source =
        """
        import io.pinlog.sdk.*;
        record Put(long cents) {}
        @Workflow(application = "$TYPE", type = "$TYPE", version = 1, startsOn = Put.class)
        class Slow implements Logic<Put, Put> {
          public Put applyEvent(Put state, Put put, Context context) { return put; }
          public Put createView(Put state) { %s return state; }
        }
        """
            .replace("$TYPE", type);
    DeployClient deploys = new DeployClient(CLUSTER.getClient());
    await(deploys.deployRelease(compileRelease(source.formatted(statement))));
    await(sendPut(type + "/0", "{\"cents\": 0}"));
    await(sendPut(type + "/1", "{\"cents\": 1}"));
    runCommand("index", "create", type, "main", "--fields", "cents");

    String url = "/v1/workflows?type=" + type + "&where=" + URLEncoder.encode("cents >= 0", UTF_8);
    for (String options : List.of("", "&consistent", "&count", "&status=OPEN")) {
      http.sendGet(url + options).expectError(409, "CONFLICT", type + "/0");
    }
    JsonNode partial = http.sendGet(url + "&allowIncomplete").expectSuccess();
    assertThat(partial.get("workflows").findValuesAsText("streamId")).containsExactly(type + "/1");
    assertThat(partial.get("incomplete").asBoolean()).isTrue();
    JsonNode filtered = http.sendGet(url + "&prefix=" + type + "/1").expectSuccess();
    assertThat(filtered.get("workflows")).hasSize(1);
    assertThat(filtered.get("incomplete").asBoolean()).isFalse();

    await(sendPut(type + "/0", "{\"cents\": 2}"));
    assertThat(http.sendGet(url + "&consistent").expectSuccess().get("workflows")).hasSize(2);
    runCommand("index", "delete", type, "main");
  }

  private void checkInterfaces() throws Exception {
    String expression = "customer = 'c1' AND cents > 1190";
    List<String> expected = List.of("order/1192", "order/1195", "order/1198");
    JsonNode page = getPage(expression, "").expectSuccess();
    assertThat(page.get("workflows").findValuesAsText("streamId")).isEqualTo(expected);
    assertThat(page.get("watermark")).hasSize(2);
    assertThat(getPage("customer = 'c1'", "&count").expectSuccess().get("count").asInt())
        .isEqualTo(400);
    getPage("cents ~ 1", "").expectError(400, "INVALID_ARGUMENT", "at character 7");
    assertThat(runCommand("workflow", "list", "--type=order", "--where", expression))
        .contains(expected);
    ManagedChannel channel = Addresses.createChannelBuilder(http.address()).build();
    try {
      assertThat(
              SearchServiceGrpc.newBlockingStub(channel)
                  .search(createRequest(expression).build())
                  .getHeadsList())
          .extracting(StreamHead::getStreamId)
          .isEqualTo(expected);
    } finally {
      channel.shutdownNow();
    }
  }

  private void checkPagesAcrossASplit() {
    SearchRequest.Builder request = createRequest("cents >= 0").setMaxStreamCount(250);
    List<String> streamIds = new ArrayList<>();
    do {
      SearchResponse page = search.searchWorkflows(request.build());
      page.getHeadsList().forEach(head -> streamIds.add(head.getStreamId()));
      if (request.getCursor().isEmpty()) {
        CLUSTER.splitPartition(1);
      }
      request.setCursor(page.getCursor());
    } while (!request.getCursor().isEmpty());
    assertThat(streamIds)
        .isEqualTo(IntStream.range(0, ORDER_COUNT).mapToObj(index -> "order/" + index).toList());
  }

  /** Returns the number of large orders, and of those without that field. */
  private List<Long> countLarge() {
    SearchResponse response =
        search.searchWorkflows(createRequest("large = true").setCount(true).build());
    return List.of(response.getCount(), response.getMissingCountsOrThrow("large"));
  }

  private List<String> listIds(String expression) {
    return search.searchWorkflows(createRequest(expression).build()).getHeadsList().stream()
        .map(StreamHead::getStreamId)
        .toList();
  }

  private static SearchRequest.Builder createRequest(String expression) {
    return SearchRequest.newBuilder()
        .setStreamType("order")
        .setWhere(expression)
        .setConsistent(true);
  }

  private HttpTester.Result getPage(String expression, String options) throws Exception {
    return http.sendGet(
        "/v1/workflows?type=order&where=" + URLEncoder.encode(expression, UTF_8) + options);
  }

  private CompletableFuture<?> putOrder(int index, String customer, long cents) {
    String json = "{\"customer\": \"%s\", \"cents\": %d}".formatted(customer, cents);
    return sendPut("order/" + index, json);
  }

  private CompletableFuture<?> sendPut(String streamId, String json) {
    var put =
        Payload.newBuilder()
            .setType("Put")
            .setSchemaVersion(1)
            .setData(ByteString.copyFromUtf8(json));
    return workflows.sendSignal(streamId, UUID.randomUUID().toString(), put.build());
  }

  /** The migration of version 2 caps each amount. */
  private Path buildRelease(int version, boolean hasLargeField) throws IOException {
    String migration =
        "@Migration(from = 1) static Put migrate(Put old) { return new Put(old.customer(), Math.min(old.cents(), 100)); }";
    String source =
        LOGIC
            .replace("$VERSION", String.valueOf(version))
            .replace("$FIELD", hasLargeField ? ", boolean large" : "")
            .replace("$VALUE", hasLargeField ? ", state.cents() >= 1000" : "")
            .replace("$MIGRATION", version == 1 ? "" : migration);
    return compileRelease(source);
  }

  private Path compileRelease(String source) throws IOException {
    return Files.write(
        Files.createTempFile(directory, "order", ".jar"), ReleaseCompiler.compileRelease(source));
  }

  private static String runCommand(String... arguments) {
    return CLUSTER.runCommand(arguments).requireSuccess().output();
  }
}
