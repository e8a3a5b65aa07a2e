package io.pinlog.server.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.api.v1.RollbackOptions;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.server.forward.ReleaseUpload;
import io.pinlog.server.monitoring.ImportMonitor;
import java.util.Objects;
import java.util.UUID;

/** The routes for operators: cluster status and rollouts. A rollout responds when it has ended. */
final class AdminRoutes {
  /** The route whose body is a JAR, which is spooled to disk instead of buffered. */
  static final String DEPLOYMENTS_PATH = "/v1/deployments";

  private AdminRoutes() {}

  static void addRoutes(RouteTable routes, ImportMonitor imports) {
    routes.addJsonRoute(
        GET,
        "/v1/imports",
        call ->
            JsonText.MAPPER
                .createObjectNode()
                .set("imports", imports.listStatuses(call.forwarder().getExecutor())));
    routes.addJsonRoute(GET, "/v1/version-counts", AdminRoutes::listVersionCounts);
    routes.addJsonRoute(
        GET, "/v1/cluster", call -> ApiJson.formatMessage(call.forwarder().getClusterStatus()));
    routes.addJsonRoute(
        POST,
        "/v1/cluster/purge",
        call ->
            ApiJson.formatMessage(
                call.forwarder()
                    .purgeCluster(call.parseBody("requestId").getString("requestId", ""))));
    routes.addJsonRoute(
        GET,
        "/v1/applications",
        call -> ApiJson.formatMessage(call.forwarder().listApplications()));
    routes.addJsonRoute(
        GET,
        "/v1/applications/{application}/generations",
        call -> ApiJson.formatMessage(call.forwarder().listGenerations(call.getPathValue(1))));
    routes.addJsonRoute(
        POST,
        DEPLOYMENTS_PATH,
        AdminRoutes::deployRelease,
        "requestId",
        "takeover",
        "acceptChanges",
        "dryRun",
        "ramp",
        "failOnWarning",
        "expectedGeneration",
        "removeProjections",
        "binds",
        "continueBuilds");
    routes.addJsonRoute(
        POST, "/v1/applications/{application}/rollback", AdminRoutes::rollBackApplication);
    routes.addJsonRoute(
        POST, "/v1/applications/{application}/finalize", AdminRoutes::finalizeTakeover);
  }

  private static JsonNode listVersionCounts(HttpCall call) {
    JsonNode counts =
        ApiJson.formatList(call.forwarder().listVersionCounts(), ApiJson::formatMessage);
    return JsonText.MAPPER.createObjectNode().set("counts", counts);
  }

  private static JsonNode deployRelease(HttpCall call) {
    InputFields query = call.query();
    RolloutRequest.Builder request = createRequest(query);
    DeployOptions.Builder options =
        DeployOptions.newBuilder().setTakeover(query.getFlag("takeover"));
    options.setFailOnWarning(query.getFlag("failOnWarning"));
    if (query.hasField("expectedGeneration")) {
      options.setExpectedGeneration(query.getLong("expectedGeneration", 0));
    }
    if (query.hasField("ramp")) {
      options.setRampPercent(query.getInt("ramp"));
    }
    options
        .addAllRemoveProjections(splitList(query, "removeProjections"))
        .addAllBinds(splitList(query, "binds"))
        .addAllContinueBuilds(splitList(query, "continueBuilds"));
    ReleaseManifest manifest;
    try (ReleaseUpload upload = Objects.requireNonNull(call.upload())) {
      upload.appendBytes(call.body());
      manifest = upload.storeRelease();
    }
    return runRollout(
        call,
        manifest.getApplication(),
        request.setDeploy(options.setRelease(manifest.getRelease())));
  }

  private static Iterable<String> splitList(InputFields fields, String name) {
    return Splitter.on(',').trimResults().omitEmptyStrings().split(fields.getString(name, ""));
  }

  private static JsonNode rollBackApplication(HttpCall call) {
    InputFields body =
        call.parseBody(
            "requestId",
            "toGeneration",
            "undoGeneration",
            "expectedGeneration",
            "park",
            "keep",
            "immediate",
            "binds",
            "dryRun");
    RollbackOptions.Builder options =
        RollbackOptions.newBuilder()
            .setToGeneration(body.getLong("toGeneration", 0))
            .setUndoGeneration(body.getLong("undoGeneration", 0))
            .setPark(body.getFlag("park"))
            .setKeep(body.getFlag("keep"))
            .setImmediate(body.getFlag("immediate"))
            .addAllBinds(splitList(body, "binds"));
    if (body.hasField("expectedGeneration")) {
      options.setExpectedGeneration(body.getLong("expectedGeneration", 0));
    }
    return runRollout(call, call.getPathValue(1), createRequest(body).setRollback(options));
  }

  private static JsonNode finalizeTakeover(HttpCall call) {
    RolloutRequest.Builder request = createRequest(call.parseBody("requestId", "acceptChanges"));
    return runRollout(
        call, call.getPathValue(1), request.setFinalizeTakeover(Empty.getDefaultInstance()));
  }

  private static RolloutRequest.Builder createRequest(InputFields fields) {
    return RolloutRequest.newBuilder()
        .setRequestId(fields.getString("requestId", UUID.randomUUID().toString()))
        .addAllAcceptedFields(
            Splitter.on(',')
                .trimResults()
                .omitEmptyStrings()
                .split(fields.getString("acceptChanges", "")))
        .setDryRun(fields.getFlag("dryRun"));
  }

  private static JsonNode runRollout(
      HttpCall call, String application, RolloutRequest.Builder request) {
    return ApiJson.formatMessage(
        call.forwarder().runRollout(request.setApplication(application).build()));
  }
}
