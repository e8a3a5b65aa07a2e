package io.pinlog.server.http;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.Schedules;
import io.pinlog.api.v1.ListSchedulesRequest;
import io.pinlog.api.v1.MissedRunRule;
import io.pinlog.api.v1.OverlapRule;
import io.pinlog.api.v1.PutScheduleRequest;
import io.pinlog.api.v1.ScheduleStatus;
import io.pinlog.client.ScheduleClient;
import java.time.Instant;

/** The routes of schedules. */
final class ScheduleRoutes {
  private static final String PATH = "/v1/schedules/{type}/{name}";

  private interface Operation {
    ScheduleStatus apply(ScheduleClient client, String streamType, String name);
  }

  private ScheduleRoutes() {}

  static void addRoutes(RouteTable routes) {
    routes.addJsonRoute(
        GET, "/v1/schedules", ScheduleRoutes::listSchedules, "type", "limit", "cursor");
    routes.addJsonRoute(PUT, PATH, ScheduleRoutes::putSchedule);
    routes.addJsonRoute(GET, PATH, call -> runOperation(call, ScheduleClient::getSchedule));
    routes.addJsonRoute(DELETE, PATH, ScheduleRoutes::deleteSchedule);
    routes.addJsonRoute(POST, PATH + "/pause", ScheduleRoutes::pauseSchedule);
    routes.addJsonRoute(POST, PATH + "/resume", ScheduleRoutes::resumeSchedule);
    routes.addJsonRoute(POST, PATH + "/trigger", ScheduleRoutes::triggerSchedule);
  }

  private static JsonNode listSchedules(HttpCall call) {
    var request =
        ListSchedulesRequest.newBuilder()
            .setStreamType(call.query().getString("type", ""))
            .setMaxCount(call.query().getInt("limit", 0))
            .setCursor(call.query().getString("cursor", ""));
    return ScheduleJson.formatList(
        call.forwarder().getScheduleClient().listSchedules(request.build()));
  }

  private static JsonNode putSchedule(HttpCall call) {
    InputFields body =
        call.parseBody(
            "cron",
            "intervalMs",
            "timeZone",
            "type",
            "schemaVersion",
            "data",
            "timeField",
            "overlap",
            "missedRuns",
            "toleranceMs",
            "startTimeMs",
            "endTimeMs",
            "paused",
            "replace");
    var request =
        PutScheduleRequest.newBuilder()
            .setPaused(body.getFlag("paused"))
            .setReplace(body.getFlag("replace"));
    request
        .getScheduleBuilder()
        .setStreamType(call.getPathValue(1))
        .setName(call.getPathValue(2))
        .setCron(body.getString("cron", ""))
        .setIntervalMs(body.getLong("intervalMs", 0))
        .setTimeZone(body.getString("timeZone", ""))
        .setSignal(body.getPayload())
        .setTimeField(body.getString("timeField", ""))
        .setOverlap(Schedules.parseRule(OverlapRule.class, body.getString("overlap", "SKIP")))
        .setMissedRuns(
            Schedules.parseRule(MissedRunRule.class, body.getString("missedRuns", "LATEST")))
        .setToleranceMs(body.getLong("toleranceMs", 0))
        .setStartTimeMs(body.getLong("startTimeMs", 0))
        .setEndTimeMs(body.getLong("endTimeMs", 0));
    return ScheduleJson.formatStatus(
        call.forwarder().getScheduleClient().putSchedule(request.build()));
  }

  private static JsonNode deleteSchedule(HttpCall call) {
    call.forwarder().getScheduleClient().deleteSchedule(call.getPathValue(1), call.getPathValue(2));
    return JsonText.MAPPER.createObjectNode();
  }

  private static JsonNode pauseSchedule(HttpCall call) {
    String reason = call.parseBody("reason").getString("reason", "");
    return runOperation(call, (client, type, name) -> client.pauseSchedule(type, name, reason));
  }

  private static JsonNode resumeSchedule(HttpCall call) {
    call.parseBody();
    return runOperation(call, ScheduleClient::resumeSchedule);
  }

  private static JsonNode triggerSchedule(HttpCall call) {
    Instant time = Instant.ofEpochMilli(call.parseBody("timeMs").getLong("timeMs"));
    return runOperation(call, (client, type, name) -> client.triggerSchedule(type, name, time));
  }

  private static JsonNode runOperation(HttpCall call, Operation operation) {
    return ScheduleJson.formatStatus(
        operation.apply(
            call.forwarder().getScheduleClient(), call.getPathValue(1), call.getPathValue(2)));
  }
}
