package io.pinlog.systemtests.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import io.pinlog.api.Protocol;
import io.pinlog.local.cluster.Examples;
import io.pinlog.local.cluster.LocalNode;
import io.pinlog.systemtests.ClusterExtension;
import java.net.URLEncoder;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpApiTest {
  @RegisterExtension
  static final ClusterExtension CLUSTER =
      new ClusterExtension(options -> options.addNodeArguments("--allowed-host", "balancer.test"));

  private static final String ADD_SIGNAL =
      "{'requestId': '%s', 'type': 'Add', 'schemaVersion': 1, 'data': {'amount': %d}}";

  private static HttpTester http;

  @BeforeAll
  static void deployExamples() throws Exception {
    http = new HttpTester(CLUSTER.getCluster().getNode(0).getAddress());
    deployExample("counter-v1", "").expectSuccess();
    deployExample("freight-v1", "").expectSuccess();
  }

  @Test
  void answersAbsoluteTargetsAndHalfClosedConnections() throws Exception {
    String request = "GET %s HTTP/1.1\r\nHost: localhost\r\n\r\n";
    String responses =
        http.sendRawText(
            request.formatted("http://localhost/v1/cluster")
                + request.formatted("/v1/cluster").repeat(3)
                + "GET /incomplete",
            /* halfClose= */ true);

    assertThat(responses.lines()).filteredOn(line -> line.startsWith("HTTP/1.1 200")).hasSize(4);
    assertThat(http.sendRawText(request.formatted("http://other.invalid/v1/cluster")))
        .startsWith("HTTP/1.1 403");
    assertThat(
            http.sendRawText(request.formatted("/v1/workflows?after=a#2"), /* halfClose= */ true))
        .startsWith("HTTP/1.1 400");
  }

  @Test
  void everyNodeSignalsQueriesAndReadsAWorkflow() throws Exception {
    int position = 0;
    for (LocalNode node : CLUSTER.getCluster().getNodes()) {
      HttpTester other = new HttpTester(node.getAddress());
      String signal = ADD_SIGNAL.formatted("r" + position, 5);
      JsonNode step = other.sendPost("/v1/workflows/counter/a/signals", signal).expectSuccess();
      assertThat(step.fieldNames())
          .toIterable()
          .containsExactly("position", "epoch", "logicVersion", "digest");
      assertThat(step.get("position").numberValue()).isEqualTo(position);
      assertThat(step.get("digest").textValue()).matches("[0-9a-f]{64}");
      assertThat(http.sendPost("/v1/workflows/counter/a/signals", signal).expectSuccess())
          .isEqualTo(step);

      JsonNode workflow = other.sendGet("/v1/workflows/counter/a").expectSuccess();
      assertThat(workflow.get("status").textValue()).isEqualTo("OPEN");
      assertThat(workflow.get("position")).isEqualTo(step.get("position"));
      assertThat(workflow.get("logicVersion")).isEqualTo(step.get("logicVersion"));
      assertThat(workflow.get("schemaVersion").intValue()).isPositive();
      assertThat(workflow.at("/state/total").intValue()).isEqualTo(5 * (position + 1));

      JsonNode page = other.sendGet("/v1/streams/counter/a?from=" + position).expectSuccess();
      assertThat(page.get("next").isNull()).isTrue();
      JsonNode record = page.at("/records/0");
      assertThat(record.fieldNames())
          .toIterable()
          .contains("release", "type", "schemaVersion", "decisions");
      for (String field : List.of("position", "epoch", "digest")) {
        assertThat(record.get(field)).isEqualTo(step.get(field));
      }
      assertThat(record.get("requestId").textValue()).isEqualTo("r" + position++);
      assertThat(record.at("/data/amount").intValue()).isEqualTo(5);
    }
    assertThat(http.sendGet("/v1/streams/counter/a?limit=2").expectSuccess().get("next").intValue())
        .isEqualTo(2);
  }

  @Test
  void batchHasOneResultForEachSignalUnlessItIsMalformed() throws Exception {
    String signal = ADD_SIGNAL.replace("{'requestId'", "{'key': '%s', 'requestId'");
    String first = signal.formatted("batch/1", "r", 1);
    String batch =
        "{'signals': [%s, %s, %s]}"
            .formatted(first, signal.formatted("batch/2", "pinlog:r", 2), first);

    http.sendPost("/v1/signals/counter", "{'signals': [%s, {'key': 'a'}]}".formatted(first))
        .expectError(400, "INVALID_ARGUMENT", "requestId");
    http.sendGet("/v1/workflows/counter/batch/1").expectError(404, "NOT_FOUND", "batch/1");
    JsonNode results = http.sendPost("/v1/signals/counter", batch).expectSuccess().get("results");

    assertThat(results.at("/0/position").numberValue()).isEqualTo(0);
    assertThat(results.at("/1/error/code").textValue()).isEqualTo("INVALID_ARGUMENT");
    assertThat(results.get(2)).isEqualTo(results.get(0));
  }

  @Test
  void cancelsAndListsWorkflows() throws Exception {
    String path = "/v1/workflows/counter/cancelled";
    http.sendPost(path + "/signals", ADD_SIGNAL.formatted("r0", 1)).expectSuccess();
    assertThat(http.sendPost(path + "/unpark", "").expectSuccess().get("status").textValue())
        .isEqualTo("OPEN");
    http.sendPost(path + "/cancel", "{'requestId': 'c', 'reason': 'test'}").expectSuccess();
    http.sendPost(path + "/signals", ADD_SIGNAL.formatted("r1", 1))
        .expectError(422, "REJECTED", "counter/cancelled");
    JsonNode list = http.sendGet("/v1/workflows?type=counter&status=cancelled").expectSuccess();
    assertThat(list.get("workflows").findValuesAsText("streamId"))
        .containsExactly("counter/cancelled");
  }

  @Test
  void committedRefusalIsFinalAndEveryOtherErrorIsNot() throws Exception {
    String path = "/v1/workflows/counter/late";
    for (int attempt = 0; attempt < 2; attempt++) {
      HttpTester.Result cancellation = http.sendPost(path + "/cancel", "{'requestId': 'early'}");
      assertThat(cancellation.expectError(404, "NOT_FOUND", "counter/late").get("final"))
          .isEqualTo(BooleanNode.TRUE);
      http.sendPost(path + "/signals", ADD_SIGNAL.formatted("r0", 1)).expectSuccess();
    }
    HttpTester.Result rollback =
        http.sendPost("/v1/applications/undeployed/rollback", "{'requestId': 'r'}");
    assertThat(rollback.expectError(404, "NOT_FOUND", "undeployed").get("final"))
        .isEqualTo(BooleanNode.TRUE);
    HttpTester.Result signal =
        http.sendPost("/v1/workflows/undeployed/a/signals", ADD_SIGNAL.formatted("r", 1));
    assertThat(signal.expectError(404, "NOT_FOUND", "undeployed").get("final"))
        .isEqualTo(BooleanNode.FALSE);
  }

  @Test
  void takesOverRollsBackAndFinalizes() throws Exception {
    http.sendPost("/v1/workflows/counter/old/signals", ADD_SIGNAL.formatted("r", 1))
        .expectSuccess();
    http.sendPost("/v1/deployments", "not a JAR").expectError(422, "RELEASE_REFUSED", "JAR");
    deployExample("counter-divergent", "?takeover").expectError(409, "DIGEST_MISMATCH", "counter/");
    deployExample("counter-v2", "?takeover&dryRun=true").expectSuccess();
    assertStartVersion("after-dry-run", 1);
    deployExample("counter-v2", "?takeover=true").expectSuccess();
    assertStartVersion("after-deploy", 2);
    http.sendPost("/v1/applications/counter/rollback", "").expectSuccess();
    assertStartVersion("after-rollback", 1);
    deployExample("counter-v2", "?takeover").expectSuccess();
    JsonNode rollout = http.sendPost("/v1/applications/counter/finalize", "").expectSuccess();
    assertThat(rollout.get("changes").findValuesAsText("kind")).contains("VERSION_FINALIZED");
  }

  @Test
  void fencesAppends() throws Exception {
    long oldEpoch = http.acquireStream("ledger/fenced");
    http.appendRecord("ledger/fenced", oldEpoch, 0, "'data': 1").expectSuccess();
    String handoff = "{'owner': 'next', 'requestId': '%s', 'expectedEpoch': " + oldEpoch + "}";
    String path = "/v1/streams/ledger/fenced/handoff";
    long epoch =
        http.sendPost(path, handoff.formatted("h1")).expectSuccess().get("epoch").longValue();
    http.sendPost(path, handoff.formatted("h2")).expectError(409, "CONFLICT", "ledger/fenced");
    http.appendRecord("ledger/fenced", oldEpoch, 1, "'data': 2")
        .expectError(409, "STALE_EPOCH", "ledger/fenced");
    http.appendRecord("ledger/fenced", epoch, 2, "'data': 2")
        .expectError(409, "WRONG_POSITION", "ledger/fenced");
    assertThat(http.sendGet("/v1/streams/ledger/fenced").expectSuccess().get("records")).hasSize(1);
  }

  @Test
  void preservesKeysNumbersAndBinaryPayloads() throws Exception {
    String key = "a+b/c?%#<é😀>" + "語".repeat(900);
    String streamId = "keys/" + URLEncoder.encode(key, UTF_8).replace("%2B", "+");
    String numbers = "[9007199254740993, 0.10, 1e999]";
    long epoch = http.acquireStream(streamId);
    http.appendRecord(streamId, epoch, 0, "'data': " + numbers).expectSuccess();
    http.appendRecord(streamId, epoch, 1, "'dataBase64': '/wAB'").expectSuccess();
    assertThat(http.sendGet("/v1/streams/" + streamId).body())
        .contains(numbers, "\"dataBase64\":\"/wAB\"");
    assertThat(http.sendGet("/v1/streams?type=keys").expectSuccess().findValuesAsText("streamId"))
        .containsExactly("keys/" + key);
  }

  @Test
  void pagesListsAndSubscriptionsAcrossPartitions() throws Exception {
    List<String> expectedIds = new ArrayList<>();
    List<String> changedIds = new ArrayList<>();
    String cursor = "";
    for (int index = 0; index < 30; index++) {
      String streamId = "paged/" + index;
      expectedIds.add(streamId);
      http.appendRecord(streamId, http.acquireStream(streamId), 0, "'data': 1").expectSuccess();
      for (boolean caughtUp = index % 10 != 9; !caughtUp; ) {
        JsonNode page =
            index == 19
                ? http.sendPost("/v1/changes?types=paged", "{'cursor': '%s'}".formatted(cursor))
                    .expectSuccess()
                : http.sendGet("/v1/changes?types=paged&cursor=" + cursor).expectSuccess();
        changedIds.addAll(page.get("changes").findValuesAsText("streamId"));
        cursor = page.get("cursor").textValue();
        caughtUp = page.get("caughtUp").booleanValue();
      }
    }
    assertThat(changedIds).containsExactlyInAnyOrderElementsOf(expectedIds);

    List<String> listedIds = new ArrayList<>();
    for (cursor = ""; cursor != null; ) {
      JsonNode page =
          http.sendGet("/v1/streams?type=paged&limit=4&cursor=" + cursor).expectSuccess();
      assertThat(page.get("streams")).hasSizeLessThanOrEqualTo(4);
      listedIds.addAll(page.findValuesAsText("streamId"));
      cursor = page.get("cursor").textValue();
    }
    assertThat(listedIds).containsExactlyInAnyOrderElementsOf(expectedIds);
  }

  @Test
  void projectionExposesWatermarksAndRows() throws Exception {
    fileClaim("projected");
    JsonNode status = http.sendGet("/v1/projections/claim-totals").expectSuccess();
    int groupCount = http.sendGet("/v1/cluster").expectSuccess().get("groups").size();
    assertThat(status.get("watermark"))
        .hasSize(groupCount - 1)
        .allMatch(JsonNode::isIntegralNumber);
    assertThat(status.get("lagMs").isIntegralNumber()).isTrue();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> http.sendGet("/v1/projections/claim-totals/rows").body().contains("USD:OPEN"));
    JsonNode row = http.sendGet("/v1/projections/claim-totals/rows/USD:OPEN").expectSuccess();
    assertThat(row.at("/rows/0/value/claimCount").intValue()).isPositive();
    String applied = "/v1/projections/claim-totals/applied/claim/projected";
    assertThat(http.sendGet(applied + "?position=0").expectSuccess().get("watermark")).hasSize(1);
    http.sendGet(applied + "?position=999").expectError(404, "NOT_FOUND", "position 999");
    http.sendGet("/v1/projections/absent").expectError(404, "NOT_FOUND", "absent");
  }

  @Test
  void trailingSlashNeverTurnsALookupIntoAnotherRequest() throws Exception {
    fileClaim("slashed");
    http.sendGet("/v1/projections/claim-totals/applied/claim/slashed").expectSuccess();

    assertThat(http.sendGet("/v1/projections/claim-totals/rows").expectSuccess().get("rows"))
        .isNotEmpty();
    assertThat(http.sendGet("/v1/projections/claim-totals/rows/").expectSuccess().get("rows"))
        .isEmpty();
    for (String path : List.of("/v1/streams/", "/v1/workflows/", "/v1/retention/")) {
      http.sendGet(path).expectError(400, "INVALID_ARGUMENT", "trailing slash");
    }
    http.sendGet("/v1/workflows/claim/slashed/result/")
        .expectError(404, "NOT_FOUND", "slashed/result/");
    http.sendGet("/v1/cluster/").expectSuccess();
  }

  @Test
  void acceptsLargestEventAndRefusesOneMoreByte() throws Exception {
    String text = "x".repeat(Protocol.MAX_EVENT_BYTES - 2);
    long epoch = http.acquireStream("ledger/large");
    http.appendRecord("ledger/large", epoch, 0, "'data': 'x" + text + "'")
        .expectError(413, "LIMIT_EXCEEDED", "ledger/large");
    http.appendRecord("ledger/large", epoch, 0, "'data': '" + text + "'").expectSuccess();
    JsonNode page = http.sendGet("/v1/streams/ledger/large").expectSuccess();
    assertThat(page.at("/records/0/data").textValue().equals(text)).isTrue();

    fileClaim("large");
    String note = "{'author':'a','body':'%s'}";
    String body = "x".repeat(Protocol.MAX_EVENT_BYTES - note.length() + 2);
    String signal = "{'requestId':'n','type':'NoteAdded','schemaVersion':1,'data':" + note + "}";
    http.sendPost("/v1/workflows/claim/large/signals", signal.formatted(body + "x"))
        .expectError(413, "LIMIT_EXCEEDED", "claim/large");
    JsonNode step =
        http.sendPost("/v1/workflows/claim/large/signals", signal.formatted(body)).expectSuccess();
    assertThat(step.get("position").intValue()).isEqualTo(1);
  }

  @Test
  void refusesInvalidRequestsAndStoresNothing() throws Exception {
    String path = "/v1/workflows/counter/invalid/signals";
    String signal = ADD_SIGNAL.formatted("r", 1);
    http.sendPost(path, signal + "}").expectError(400, "INVALID_ARGUMENT", "Malformed JSON");
    http.sendPost(path, "").expectError(400, "INVALID_ARGUMENT", "requestId");
    http.sendPost(path, ADD_SIGNAL.formatted("", 1))
        .expectError(400, "INVALID_ARGUMENT", "request");
    http.sendPost(path, ADD_SIGNAL.formatted("unreadable", 1).replace("1}", "'one'}"))
        .expectError(400, "INVALID_ARGUMENT", "counter/invalid");
    http.sendPost(path, signal.replace(": 1,", ": 9,"))
        .expectError(422, "UNKNOWN_VERSION", "counter/invalid");
    http.sendPost(path + "?dryRun", signal).expectError(400, "INVALID_ARGUMENT", "dryRun");
    http.sendRequest("PUT", path, BodyPublishers.noBody())
        .expectError(405, "INVALID_ARGUMENT", "POST");
    var oversized = BodyPublishers.ofByteArray(new byte[Protocol.MAX_MESSAGE_BYTES + 1]);
    http.sendRequest("POST", path, oversized).expectError(413, "LIMIT_EXCEEDED", "body");
    http.sendRequest("POST", path, BodyPublishers.fromPublisher(oversized))
        .expectError(413, "LIMIT_EXCEEDED", "body");
    http.sendGet("/v1/streams/counter/a?from=-1").expectError(400, "INVALID_ARGUMENT", "from");
    http.sendGet("/v1/streams/counter/%FF").expectError(400, "INVALID_ARGUMENT", "UTF-8");
    http.sendGet("/v1/streams/counter/a?%C3%A9=1").expectError(400, "INVALID_ARGUMENT", "é");
    http.sendGet("/v1/workflows/counter").expectError(400, "INVALID_ARGUMENT", "TYPE/KEY");
    http.sendGet("/v2/streams").expectError(404, "NOT_FOUND", "/v2/streams");
    assertThat(http.sendRawText("not an HTTP request\r\n\r\n")).startsWith("HTTP/1.1 400");
    http.sendGet("/v1/streams/counter/invalid").expectError(404, "NOT_FOUND", "counter/invalid");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Host: localhost\r\nOrigin: http://page.test",
        "Host: localhost:1\r\nOrigin: http://localhost:2",
        "Host: localhost\r\nOrigin: null",
        "Host: localhost\r\nSec-Fetch-Site: cross-site",
        "Host: localhost\r\nSec-Fetch-Site: same-site",
        "Host: page.test\r\nOrigin: http://page.test\r\nSec-Fetch-Site: same-origin",
        "Host: 127.0.0.1.page.test"
      })
  void refusesCrossOriginRequest(String headers) throws Exception {
    assertThat(postSignalWithHeaders("foreign", headers))
        .startsWith("HTTP/1.1 403")
        .contains("PERMISSION_DENIED");
    http.sendGet("/v1/streams/counter/foreign").expectError(404, "NOT_FOUND", "counter/foreign");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Host: localhost:1\r\nOrigin: http://localhost:1\r\nSec-Fetch-Site: same-origin",
        "Host: [::1]:1\r\nSec-Fetch-Site: none",
        "Host: Balancer.test\r\nExpect: 100-continue"
      })
  void acceptsSameOriginRequest(String headers) throws Exception {
    assertThat(postSignalWithHeaders("own", headers)).contains("HTTP/1.1 200", "\"position\":0");
  }

  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    String responses =
        http.sendRawText(
            String.join(
                "\r\n\r\n",
                "GET /v1/cluster HTTP/1.1",
                "HEAD /health/ready HTTP/1.1",
                "GET /health/live HTTP/1.1\r\nConnection: close",
                ""));
    assertThat(responses)
        .containsSubsequence("200", "clusterId", "200", "200", "LIVE")
        .doesNotContain("READY");
  }

  @Test
  void servesHealthMetricsAndStatusPage() throws Exception {
    http.sendGet("/health/ready").expectSuccess();
    assertThat(http.sendGet("/metrics").body())
        .contains("pinlog_request_seconds_bucket{operation=", "pinlog_worker_available 1.0");
    assertThat(http.sendGet("/").body()).contains("<title>Pinlog</title>", "console/main.js");
    assertThat(http.sendGet("/console/main.js").status()).isEqualTo(200);
    assertThat(http.sendGet("/v1/applications").expectSuccess().findValuesAsText("application"))
        .contains("counter", "freight");
  }

  private static HttpTester.Result deployExample(String name, String query) throws Exception {
    return http.sendRequest(
        "POST", "/v1/deployments" + query, BodyPublishers.ofFile(Examples.getReleaseJar(name)));
  }

  private static void assertStartVersion(String key, int expectedVersion) throws Exception {
    JsonNode step =
        http.sendPost("/v1/workflows/counter/" + key + "/signals", ADD_SIGNAL.formatted("r", 1))
            .expectSuccess();
    assertThat(step.get("logicVersion").intValue()).isEqualTo(expectedVersion);
  }

  private static void fileClaim(String key) throws Exception {
    http.sendPost(
            "/v1/workflows/claim/" + key + "/signals",
            """
            {'requestId': 'file', 'type': 'Filed', 'schemaVersion': 1,
             'data': {'shipmentId': 's', 'claimant': 'c', 'amountCents': 500000}}
            """)
        .expectSuccess();
  }

  private static String postSignalWithHeaders(String key, String headers) throws Exception {
    String body = ADD_SIGNAL.formatted("r", 1).replace('\'', '"');
    return http.sendRawText(
        String.join(
            "\r\n",
            "POST /v1/workflows/counter/" + key + "/signals HTTP/1.1",
            headers,
            "Connection: close",
            "Content-Length: " + body.length(),
            "",
            body));
  }
}
