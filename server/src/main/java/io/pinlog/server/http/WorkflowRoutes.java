package io.pinlog.server.http;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.v1.CancelWorkflowRequest;
import io.pinlog.api.v1.GetProjectionRequest;
import io.pinlog.api.v1.ListRowsRequest;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.server.forward.Forwarder;

/** The routes that a worker answers: workflows and projections. */
public final class WorkflowRoutes {
  private final Forwarder forwarder;

  public WorkflowRoutes(Forwarder forwarder) {
    this.forwarder = forwarder;
  }

  public void addRoutes(RouteTable routes) {
    routes.addJsonRoute(POST, "/v1/workflows/(.+)/signals", this::sendSignal);
    routes.addJsonRoute(POST, "/v1/workflows/(.+)/cancel", this::cancelWorkflow);
    routes.addJsonRoute(POST, "/v1/workflows/(.+)/unpark", this::unparkWorkflow);
    routes.addJsonRoute(GET, "/v1/workflows/(.+)", this::getWorkflow);
    routes.addJsonRoute(GET, "/v1/projections/([^/]+)", this::getProjection);
    routes.addJsonRoute(GET, "/v1/projections/([^/]+)/rows", this::listRows, "after", "limit");
    routes.addJsonRoute(GET, "/v1/projections/([^/]+)/rows/(.+)", this::getRow);
  }

  private JsonNode sendSignal(HttpCall call) {
    InputFields body = call.parseBody("requestId", "type", "schemaVersion", "data");
    return ApiJson.formatSignal(
        forwarder.sendSignal(
            SignalRequest.newBuilder()
                .setStreamId(call.getPathValue(1))
                .setRequestId(body.getString("requestId"))
                .setPayload(body.getPayload())
                .build()));
  }

  private JsonNode cancelWorkflow(HttpCall call) {
    InputFields body = call.parseBody("requestId", "reason");
    return ApiJson.formatSignal(
        forwarder.cancelWorkflow(
            CancelWorkflowRequest.newBuilder()
                .setStreamId(call.getPathValue(1))
                .setRequestId(body.getString("requestId"))
                .setReason(body.getString("reason", ""))
                .build()));
  }

  private JsonNode unparkWorkflow(HttpCall call) {
    call.parseBody();
    return ApiJson.formatWorkflow(forwarder.unparkWorkflow(call.getPathValue(1)));
  }

  private JsonNode getWorkflow(HttpCall call) {
    return ApiJson.formatWorkflow(forwarder.getWorkflow(call.getPathValue(1)));
  }

  private JsonNode getProjection(HttpCall call) {
    return readProjection(call, GetProjectionRequest.newBuilder());
  }

  private JsonNode getRow(HttpCall call) {
    return readProjection(call, GetProjectionRequest.newBuilder().setKey(call.getPathValue(2)));
  }

  private JsonNode listRows(HttpCall call) {
    InputFields query = call.query();
    var page = ListRowsRequest.newBuilder().setMaxRowCount(query.getInt("limit", 0));
    if (query.hasField("after")) {
      page.setAfterKey(query.getString("after"));
    }
    return readProjection(call, GetProjectionRequest.newBuilder().setListRows(page));
  }

  private JsonNode readProjection(HttpCall call, GetProjectionRequest.Builder request) {
    return ApiJson.formatProjection(
        forwarder.getProjection(request.setName(call.getPathValue(1)).build()));
  }
}
