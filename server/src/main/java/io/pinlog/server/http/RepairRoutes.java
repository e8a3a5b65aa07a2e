package io.pinlog.server.http;

import static io.netty.handler.codec.http.HttpMethod.POST;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Ints;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.CancelTaskRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.RetryTaskRequest;
import java.util.List;
import java.util.stream.Stream;

/** The routes that reset a workflow, or retry or cancel one of its tasks. */
final class RepairRoutes {
  private RepairRoutes() {}

  static void addRoutes(RouteTable routes) {
    routes.addJsonRoute(POST, "/v1/workflows/{type}/{key}/reset", RepairRoutes::resetWorkflow);
    routes.addJsonRoute(POST, "/v1/workflows/{type}/{key}/retry-task", RepairRoutes::retryTask);
    routes.addJsonRoute(POST, "/v1/workflows/{type}/{key}/cancel-task", RepairRoutes::cancelTask);
  }

  private static JsonNode resetWorkflow(HttpCall call) {
    InputFields body =
        call.parseBody(
            "requestId",
            "toPosition",
            "undoSignal",
            "undoMigration",
            "undoClose",
            "sinceTimeMs",
            "exact",
            "run",
            "skip",
            "ignoreUnmatched",
            "reason",
            "dryRun");
    var request =
        ResetWorkflowRequest.newBuilder()
            .setStreamId(call.getPathValue(1))
            .setRequestId(body.getString("requestId"))
            .setExact(body.getFlag("exact"))
            .addAllRun(body.getStrings("run"))
            .addAllSkip(body.getStrings("skip"))
            .setIgnoreUnmatched(body.getFlag("ignoreUnmatched"))
            .setReason(body.getString("reason", ""))
            .setDryRun(body.getFlag("dryRun"));
    List<String> targets =
        Stream.concat(
                Stream.of("toPosition", "undoSignal").filter(body::hasField),
                Stream.of("undoMigration", "undoClose").filter(body::getFlag))
            .toList();
    switch (targets.size() == 1 ? targets.getFirst() : "") {
      case "toPosition" -> request.setToPosition(body.getLong("toPosition"));
      case "undoSignal" -> request.setUndoSignal(body.getString("undoSignal"));
      case "undoMigration" -> request.setUndoMigration(true);
      case "undoClose" -> request.setUndoClose(true);
      default ->
          throw new PinlogException(
              ErrorCode.INVALID_ARGUMENT,
              "Expected exactly one of toPosition, undoSignal, undoMigration and undoClose, found "
                  + targets);
    }
    if (body.hasField("sinceTimeMs")) {
      request.setSinceTimeMs(body.getLong("sinceTimeMs"));
    }
    return RepairJson.formatReset(call.forwarder().resetWorkflow(request.build()));
  }

  private static JsonNode retryTask(HttpCall call) {
    InputFields body = call.parseBody("taskId", "discardResult");
    var request =
        RetryTaskRequest.newBuilder()
            .setStreamId(call.getPathValue(1))
            .setTaskId(body.getString("taskId"))
            .setDiscardedAttempt(Ints.saturatedCast(body.getLong("discardResult", 0)));
    return ApiJson.formatWorkflow(call.forwarder().retryTask(request.build()));
  }

  private static JsonNode cancelTask(HttpCall call) {
    InputFields body = call.parseBody("requestId", "taskId", "reason");
    var request =
        CancelTaskRequest.newBuilder()
            .setStreamId(call.getPathValue(1))
            .setRequestId(body.getString("requestId"))
            .setTaskId(body.getString("taskId"))
            .setReason(body.getString("reason", ""));
    return ApiJson.formatWorkflow(call.forwarder().cancelTask(request.build()));
  }
}
