package io.pinlog.server.http;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.ResetSummary;
import io.pinlog.api.v1.ResetWorkflowResponse;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.TaskAttempts;
import io.pinlog.api.v1.TaskPage;

/** The JSON forms of pending tasks and resets, which the HTTP API and the command line share. */
public final class RepairJson {
  private RepairJson() {}

  public static ObjectNode formatReset(ResetWorkflowResponse response) {
    return ApiJson.formatRecord(response.getRecord())
        .put("status", formatStatusAfter(response.getRecord()))
        .put("duplicate", response.getDuplicate());
  }

  public static String formatStatusAfter(StreamRecord reset) {
    return ApiJson.formatStatus(
        StreamHead.newBuilder()
            .setStatus(Tasks.deriveStatus(StreamStatus.STREAM_OPEN, reset))
            .build());
  }

  static ObjectNode formatSummary(ResetSummary summary) {
    ObjectNode json =
        ApiJson.formatMessage(
            summary.toBuilder().clearPreviousState().clearFirstConcurrentPosition().build());
    return summary.getPreviousState().isEmpty()
        ? json
        : ApiJson.putData(json, "previousState", summary.getPreviousState());
  }

  static ObjectNode formatTasks(TaskPage page) {
    return JsonNodeFactory.instance
        .objectNode()
        .put("taskCount", page.getTaskCount())
        .put("nextTaskId", page.getNextTaskId().isEmpty() ? null : page.getNextTaskId())
        .set("tasks", ApiJson.formatList(page.getTasksList(), RepairJson::formatTask));
  }

  private static ObjectNode formatTask(Task task) {
    TaskAttempts attempts = task.getAttempts();
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("taskId", task.getTaskId())
            .put("position", task.getPosition());
    json.setAll(ApiJson.formatDecision(task.getDecision()));
    json.put("dueTimeMs", task.getDueTimeMs()).put("failedAttemptCount", attempts.getFailedCount());
    if (task.hasAttempts()) {
      json.put("lastFailureTimeMs", attempts.getFailureTimeMs())
          .put("nextAttemptTimeMs", Tasks.computeNextAttemptTimeMs(attempts))
          .set("lastFailure", ApiJson.formatFailure(attempts.getLastFailure()));
    }
    if (task.hasRemote()) {
      json.set("remote", EffectJson.formatRemoteState(task));
    }
    if (Tasks.hasKeptResult(task)) {
      json.put("keptResult", Tasks.describeKeptResult(task));
    }
    return json;
  }
}
