package io.pinlog.server.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.pinlog.client.Futures.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.RollbackOptions;
import io.pinlog.api.v1.RolloutRequest;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.DeployClient;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.ReleaseClient;
import java.util.UUID;

/** The routes for operators: cluster status and rollouts. A rollout responds when it has ended. */
public final class AdminRoutes {
  private final ClusterClient cluster;
  private final DeployClient deploys;
  private final ReleaseClient releases;

  public AdminRoutes(PinlogClient client) {
    cluster = new ClusterClient(client);
    deploys = new DeployClient(client);
    releases = new ReleaseClient(client);
  }

  public void addRoutes(RouteTable routes) {
    routes.addJsonRoute(
        GET, "/v1/cluster", call -> ApiJson.formatMessage(await(cluster.getStatus())));
    routes.addJsonRoute(GET, "/v1/applications", call -> listApplications());
    routes.addJsonRoute(
        POST, "/v1/deployments", this::deployRelease, "requestId", "takeover", "dryRun", "ramp");
    routes.addJsonRoute(POST, "/v1/applications/([^/]+)/rollback", this::rollBackApplication);
    routes.addJsonRoute(POST, "/v1/applications/([^/]+)/finalize", this::finalizeTakeover);
  }

  private JsonNode listApplications() {
    return JsonText.MAPPER
        .createObjectNode()
        .set(
            "applications",
            ApiJson.formatList(await(deploys.listApplications()), ApiJson::formatMessage));
  }

  private JsonNode deployRelease(HttpCall call) {
    InputFields query = call.query();
    RolloutRequest.Builder request = createRequest(query);
    DeployOptions.Builder options =
        DeployOptions.newBuilder().setTakeover(query.getFlag("takeover"));
    if (query.hasField("ramp")) {
      options.setRampPercent(query.getInt("ramp"));
    }
    ByteString release = await(releases.uploadRelease(call.body().toByteArray()));
    await(releases.replicateRelease(release));
    String application = await(deploys.getManifest(release)).getApplication();
    return runRollout(application, request.setDeploy(options.setRelease(release)));
  }

  private JsonNode rollBackApplication(HttpCall call) {
    InputFields body = call.parseBody("requestId", "toGeneration", "park", "dryRun");
    RollbackOptions.Builder options =
        RollbackOptions.newBuilder()
            .setToGeneration(body.getLong("toGeneration", 0))
            .setPark(body.getFlag("park"));
    return runRollout(call.getPathValue(1), createRequest(body).setRollback(options));
  }

  private JsonNode finalizeTakeover(HttpCall call) {
    RolloutRequest.Builder request = createRequest(call.parseBody("requestId"));
    return runRollout(
        call.getPathValue(1), request.setFinalizeTakeover(Empty.getDefaultInstance()));
  }

  private static RolloutRequest.Builder createRequest(InputFields fields) {
    return RolloutRequest.newBuilder()
        .setRequestId(fields.getString("requestId", UUID.randomUUID().toString()))
        .setDryRun(fields.getFlag("dryRun"));
  }

  private JsonNode runRollout(String application, RolloutRequest.Builder request) {
    return ApiJson.formatMessage(
        await(deploys.runRollout(request.setApplication(application).build(), progress -> {})));
  }
}
