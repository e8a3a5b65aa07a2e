package io.pinlog.systemtests.security;

import static io.pinlog.client.Futures.await;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.protobuf.ByteString;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.pinlog.api.v1.Payload;
import io.pinlog.cli.imports.RegistryImportMonitor;
import io.pinlog.client.DeployClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.Examples;
import io.pinlog.server.http.RouteTable;
import io.pinlog.server.security.Identities;
import io.pinlog.systemtests.ClusterExtension;
import io.pinlog.systemtests.security.AccessMatrix.Access;
import io.pinlog.systemtests.security.AccessMatrix.Scope;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/**
 * Checks the route table, the served description and each route's authorization against one
 * another.
 */
class OpenApiTest {
  private static final SecuredCluster CLUSTER = SecuredCluster.createSingleNode();
  @RegisterExtension static final ClusterExtension EXTENSION = CLUSTER.extension;

  private static final ObjectMapper MAPPER = new YAMLMapper();
  private static final Pattern CONSOLE_PATH = Pattern.compile("/|/console/\\w+\\.(js|css|svg)");

  /** A valid body for each operation whose JSON body may not be empty, as YAML. */
  private static final Map<String, String> BODIES =
      Map.ofEntries(
          Map.entry(
              "sendSignal",
              "{requestId: r1, type: Filed, schemaVersion: 1, data: {shipmentId: s, claimant: c, amountCents: 5}}"),
          Map.entry(
              "sendSignals",
              "{signals: [{key: batch, requestId: r1, type: Filed, schemaVersion: 1, data: {shipmentId: s, claimant: c, amountCents: 5}}, {key: absent, requestId: r1, type: Unknown, schemaVersion: 1, data: {}}]}"),
          Map.entry(
              "resetWorkflow",
              "{requestId: r4, toPosition: 0, run: ['timer:review'], ignoreUnmatched: true}"),
          Map.entry("retryTask", "{taskId: 'signal:0:0'}"),
          Map.entry("cancelTask", "{requestId: r5, taskId: 'signal:0:0'}"),
          Map.entry("cancelWorkflow", "{requestId: r2}"),
          Map.entry("requestCancellation", "{requestId: r7}"),
          Map.entry("putConsumerGroup", "{types: [claim]}"),
          Map.entry("extendBatch", "{receipt: RECEIPT}"),
          Map.entry("acknowledgeBatch", "{receipt: RECEIPT}"),
          Map.entry("releaseBatch", "{receipt: RECEIPT}"),
          Map.entry("pollEffects", "{waitMs: 0}"),
          Map.entry("heartbeatEffect", "{leaseToken: LEASE, progress: 1}"),
          Map.entry("completeEffect", "{leaseToken: LEASE, noEvent: true}"),
          Map.entry("failEffect", "{leaseToken: LEASE, message: down, retryAfterMs: 0}"),
          Map.entry(
              "putSchedule",
              "{cron: '@yearly', type: Filed, schemaVersion: 1, data: {shipmentId: s, claimant: c, amountCents: 5}}"),
          Map.entry("triggerSchedule", "{timeMs: 1700000000000}"),
          Map.entry("createIndex", "{fields: [claimant]}"),
          Map.entry("failDelivery", "{deliveryId: '0:0'}"),
          Map.entry("handOffStream", "{owner: test}"),
          Map.entry(
              "appendRecords",
              "{epoch: 1, expectedPosition: 0, records: [{requestId: r3, type: T, schemaVersion: 1, data: 1}]}"),
          Map.entry("rollBackApplication", "{dryRun: true}"),
          Map.entry("finalizeTakeover", "{}"),
          Map.entry("setRetentionPolicy", "{closedAfterMs: 3600000}"),
          Map.entry("previewRetentionPolicy", "{closedAfterMs: 1000}"));

  private static AccessMatrix matrix;
  private static JsonNode description;
  private static List<RouteTable.Signature> routes;

  private final Set<String> calledOperations = new HashSet<>();
  private long epoch = 1;
  private String receipt = AccessMatrix.createReceipt();
  private String leaseToken = AccessMatrix.createLeaseToken("claim/access");

  @BeforeAll
  static void readDescription() throws Exception {
    matrix = new AccessMatrix(CLUSTER);
    description = MAPPER.readTree(CLUSTER.sendGet(CLUSTER.adminToken, "/openapi.yaml").body());
    routes =
        RouteTable.createRoutes(
                Optional::empty,
                new PrometheusMeterRegistry(PrometheusConfig.DEFAULT),
                new RegistryImportMonitor())
            .listSignatures();
  }

  @Test
  void describesExactlyTheRoutesAndTheirQueryParameters() {
    Map<String, Set<String>> described = new TreeMap<>();
    description
        .get("paths")
        .forEachEntry(
            (path, item) ->
                item.forEachEntry(
                    (method, operation) ->
                        described.put(
                            method.toUpperCase(Locale.ROOT) + " " + path,
                            listQueryNames(operation))));

    assertThat(described)
        .containsExactlyInAnyOrderEntriesOf(
            routes.stream()
                .filter(route -> !CONSOLE_PATH.matcher(route.pathTemplate()).matches())
                .collect(
                    Collectors.toMap(
                        route -> route.method() + " " + route.pathTemplate(),
                        route -> Set.copyOf(route.queryNames()))));
  }

  @TestFactory
  Stream<DynamicTest> everyRouteChecksTokenRoleAndApplication() {
    return routes.stream()
        .map(
            route ->
                DynamicTest.dynamicTest(
                    route.method() + " " + route.pathTemplate(), () -> checkAccess(route)));
  }

  @Test
  void bodiesOfEveryOperationMatchTheirSchemas(@TempDir Path directory) throws Exception {
    createPendingDelivery(directory);
    for (String operationId : List.of("failEffect", "heartbeatEffect")) {
      Awaitility.await()
          .atMost(SecuredCluster.TIMEOUT)
          .until(
              () -> {
                leaseToken =
                    callOperation("pollEffects", "relay").at("/effects/0/leaseToken").asText();
                return !leaseToken.isEmpty();
              });
      callOperation(operationId, "relay");
    }
    callOperation("completeEffect", "relay");
    callOperation("getEffectStatus", "relay");
    for (String operationId :
        List.of("retryTask", "failDelivery", "cancelTask", "requestCancellation", "getResult")) {
      callOperation(operationId, "relay");
    }
    CLUSTER.deployExample("counter-v1");
    await(
        new DeployClient(EXTENSION.getClient())
            .deployTakeover(Examples.getReleaseJar("counter-v2")));
    epoch = callOperation("handOffStream", "ledger").get("epoch").asLong();
    callOperation("appendRecords", "ledger");
    for (String operationId : List.of("sendSignal", "unparkWorkflow")) {
      callOperation(operationId, "claim");
    }
    callOperation("putConsumerGroup", "claim");
    receipt = callOperation("pollBatch", "claim").get("receipt").asText();
    for (String operationId : description.findValuesAsText("operationId")) {
      if (!calledOperations.contains(operationId) && !operationId.startsWith("delete")) {
        callOperation(operationId, "claim");
      }
    }
    await(new WorkflowClient(EXTENSION.getClient()).cancelWorkflow("claim/schema", "r6", ""));
    callOperation("deleteConsumerGroup", "claim");
    callOperation("deleteWorkflow", "claim");
    callOperation("deleteIndex", "claim");
    callOperation("deleteSchedule", "claim");
    callOperation("deleteStream", "ledger");
  }

  private static void createPendingDelivery(Path directory) throws IOException {
    byte[] jar =
        ReleaseCompiler.compileRelease(
            """
            import io.pinlog.sdk.*;
            @Workflow(type = "relay", version = 1, startsOn = Relay.Start.class)
            public final class Relay implements Logic<Relay.Start, Relay.Start>, CancellationHandler<Relay.Start> {
              public record Start() {}
              public Start createCancellationEvent(String reason) { return new Start(); }
              public Start applyEvent(Start state, Start event, Context context) {
                if (state != null) return context.completeWorkflow(state);
                context.sendSignal("undeployed/a", event);
                context.scheduleEffect("claim-totals", event);
                return event;
              }
              @Effect(type = "relay", name = "claim-totals")
              public static final class Remote implements RemoteEffectHandler<Start, Void> {
                public Void createFailureEvent(Start request, String message) { return null; }
              }
            }
            """);
    await(
        new DeployClient(EXTENSION.getClient())
            .deployRelease(Files.write(directory.resolve("relay.jar"), jar)));
    Payload start =
        Payload.newBuilder()
            .setType("Start")
            .setSchemaVersion(1)
            .setData(ByteString.copyFromUtf8("{}"))
            .build();
    await(new WorkflowClient(EXTENSION.getClient()).sendSignal("relay/schema", "r1", start));
  }

  private void checkAccess(RouteTable.Signature route) throws Exception {
    JsonNode operation = getOperation(route);
    String path = fillPath(route, "claim", "access", "freight");
    AccessMatrix.Operation request =
        token ->
            switch (CLUSTER
                .sendRequest(token, getMethod(route), path, createBody(operation))
                .statusCode()) {
              case 401 -> "UNAUTHENTICATED";
              case 403 -> "PERMISSION_DENIED";
              default -> "OK";
            };
    if (path.startsWith("/health/") || CONSOLE_PATH.matcher(path).matches()) {
      assertThat(request.sendRequest("")).isEqualTo("OK");
      return;
    }
    Scope scope =
        switch (path) {
          case "/v1/imports", "/v1/cluster/purge", "/v1/retention", "/metrics" -> Scope.CLUSTER;
          case "/v1/cluster", "/v1/applications", "/v1/version-counts", "/v1/consumer-groups" ->
              Scope.ANY;
          default -> path.startsWith("/v1/") ? Scope.APPLICATION : Scope.ANY;
        };
    matrix.checkOperation(
        new Access(Identities.parseRole(operation.path("x-role").asText("read")), scope),
        path.startsWith("/v1/consumer-groups/") ? matrix.withConsumerGroup(request) : request);
  }

  private JsonNode callOperation(String operationId, String streamType) throws Exception {
    calledOperations.add(operationId);
    RouteTable.Signature route =
        routes.stream()
            .filter(
                candidate ->
                    getOperation(candidate).path("operationId").asText().equals(operationId))
            .findFirst()
            .orElseThrow();
    JsonNode operation = getOperation(route);
    HttpResponse<String> response =
        Awaitility.await()
            .atMost(SecuredCluster.TIMEOUT)
            .pollDelay(Duration.ZERO)
            .until(
                () ->
                    CLUSTER.sendRequest(
                        CLUSTER.adminToken,
                        getMethod(route),
                        fillPath(route, streamType, "schema", "counter"),
                        createBody(operation)),
                attempt -> attempt.headers().firstValue("Retry-After").isEmpty());
    assertThat(response.statusCode()).as("%s: %s", operationId, response.body()).isEqualTo(200);
    JsonNode content = operation.at("/responses/200/content");
    assertThat(response.headers().firstValue("Content-Type").orElseThrow())
        .startsWith(content.fieldNames().next());
    return content.has("application/json")
        ? validateBody(content, new ObjectMapper().readTree(response.body()))
        : MAPPER.nullNode();
  }

  private BodyPublisher createBody(JsonNode operation) throws IOException {
    JsonNode content = operation.at("/requestBody/content");
    if (content.isMissingNode()) {
      return BodyPublishers.noBody();
    } else if (!content.has("application/json")) {
      return BodyPublishers.ofFile(Examples.getReleaseJar("freight-v1"));
    }
    String body =
        BODIES
            .getOrDefault(operation.get("operationId").asText(), "{}")
            .replace("RECEIPT", "'" + receipt + "'")
            .replace("epoch: 1", "epoch: " + epoch)
            .replace("LEASE", leaseToken);
    return BodyPublishers.ofString(validateBody(content, MAPPER.readTree(body)).toString());
  }

  private static JsonNode validateBody(JsonNode content, JsonNode body) {
    ObjectNode schema = content.get("application/json").get("schema").deepCopy();
    schema.set("components", description.get("components"));
    assertThat(
            SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12)
                .getSchema(schema)
                .validate(body))
        .as("%s", body)
        .isEmpty();
    return body;
  }

  private static String fillPath(
      RouteTable.Signature route, String streamType, String key, String application) {
    String query =
        route.queryNames().stream()
            .filter(name -> name.matches("types?|sender"))
            .map(name -> "?" + name + "=" + streamType)
            .findFirst()
            .orElse(route.pathTemplate().endsWith("/events") ? "?from=latest" : "");
    return route
            .pathTemplate()
            .replace("{type}", streamType)
            .replace("{key}", key)
            .replace("{application}", application)
            .replace("{name}", "claim-totals")
        + query;
  }

  /** The body of an event stream never ends. */
  private static String getMethod(RouteTable.Signature route) {
    return route.pathTemplate().endsWith("/events") ? "HEAD" : route.method();
  }

  private static JsonNode getOperation(RouteTable.Signature route) {
    return description
        .get("paths")
        .path(route.pathTemplate())
        .path(route.method().toLowerCase(Locale.ROOT));
  }

  private static Set<String> listQueryNames(JsonNode operation) {
    return operation
        .path("parameters")
        .valueStream()
        .map(reference -> description.at(reference.get("$ref").asText().substring(1)))
        .filter(parameter -> parameter.get("in").asText().equals("query"))
        .map(parameter -> parameter.get("name").asText())
        .collect(Collectors.toSet());
  }
}
