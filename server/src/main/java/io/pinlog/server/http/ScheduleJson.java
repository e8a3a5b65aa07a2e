package io.pinlog.server.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.pinlog.api.Schedules;
import io.pinlog.api.v1.Schedule;
import io.pinlog.api.v1.ScheduleList;
import io.pinlog.api.v1.ScheduleRun;
import io.pinlog.api.v1.ScheduleStatus;
import java.util.List;

/** The JSON forms of schedules, which the HTTP API and the command line share. */
public final class ScheduleJson {
  private ScheduleJson() {}

  /** The definition has the fields of a PUT. A listing has no {@code data}. */
  public static ObjectNode formatStatus(ScheduleStatus status) {
    Schedule schedule = status.getSchedule();
    ObjectNode json = ApiJson.formatMessage(schedule.toBuilder().clearSignal().build());
    json.put("overlap", Schedules.formatRule(schedule.getOverlap()))
        .put("missedRuns", Schedules.formatRule(schedule.getMissedRuns()))
        .setAll(ApiJson.formatPayload(schedule.getSignal()));
    if (schedule.getSignal().getData().isEmpty()) {
      json.remove(List.of("data", "dataBase64"));
    }
    json.setAll(ApiJson.formatMessage(status.toBuilder().clearSchedule().build()));
    return json.set(
        "recentRuns", ApiJson.formatList(status.getRecentRunsList(), ScheduleJson::formatRun));
  }

  public static ObjectNode formatList(ScheduleList list) {
    return JsonText.MAPPER
        .createObjectNode()
        .put("cursor", list.getCursor().isEmpty() ? null : list.getCursor())
        .set("schedules", ApiJson.formatList(list.getSchedulesList(), ScheduleJson::formatStatus));
  }

  private static ObjectNode formatRun(ScheduleRun run) {
    ObjectNode json = ApiJson.formatMessage(run);
    return run.hasFailure() ? json.set("failure", ApiJson.formatFailure(run.getFailure())) : json;
  }
}
