package io.pinlog.cli.workflow;

import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.Tasks;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.api.v1.Task;
import io.pinlog.api.v1.TaskAttempts;
import io.pinlog.api.v1.TaskPage;
import io.pinlog.cli.TextTable;
import io.pinlog.client.Futures;
import io.pinlog.server.http.ApiJson;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.Future;

/** The text forms of the workflow commands' results. */
final class WorkflowOutput {
  /** The other codes report input or credentials that no attempt gets past, or a deletion. */
  private static final Set<ErrorCode> MAY_APPLY_LATER =
      EnumSet.complementOf(
          EnumSet.of(
              ErrorCode.INVALID_ARGUMENT,
              ErrorCode.UNAUTHENTICATED,
              ErrorCode.PERMISSION_DENIED,
              ErrorCode.STREAM_DELETED));

  private WorkflowOutput() {}

  /** Waits for a step. Unless its refusal is final, the error says how to retry safely. */
  static <T> T awaitStep(Future<T> step, String requestId) {
    try {
      return Futures.await(step);
    } catch (PinlogException e) {
      if (e.isFinal() || !MAY_APPLY_LATER.contains(e.getCode())) {
        throw e;
      }
      throw new PinlogException(
          e.getFailure().toBuilder()
              .setMessage(
                  "%s. This outcome is not final. To retry without applying it twice, add --request-id %s"
                      .formatted(e.getMessage(), requestId))
              .build());
    }
  }

  static Duration parseWait(int seconds) {
    if (seconds < 0) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT, "--wait: expected 0 or more seconds, found " + seconds);
    }
    return Duration.ofSeconds(seconds);
  }

  static String formatStep(String action, SignalResponse response) {
    return "%s at position %d (epoch %d, logic version %d)"
        .formatted(action, response.getPosition(), response.getEpoch(), response.getLogicVersion());
  }

  static String formatWorkflow(GetWorkflowResponse workflow) {
    StreamHead head = workflow.getHead();
    TextTable table = new TextTable("Workflow:", head.getStreamId());
    table.addRow("Status:", ApiJson.formatStatus(head));
    if (workflow.getImporting()) {
      table.addRow("Import:", "not cut over; the state may lag behind the legacy source");
    }
    if (head.hasParking()) {
      table.addRow(
          head.getStatus() == StreamStatus.STREAM_OPEN ? "Reason:" : "Parked:",
          head.getParking().getReason());
    }
    table.addRow("Position:", head.getNextPosition() - 1);
    table.addRow("Logic version:", head.getPin().getLogicVersion());
    table.addRow("Schema version:", head.getPin().getSchemaVersion());
    table.addRow(
        "State:",
        workflow.hasStateFailure()
            ? "(%s)".formatted(workflow.getStateFailure().getMessage())
            : formatState(workflow.getState()));
    if (workflow.hasTasks()) {
      table.addRow("Pending tasks:", workflow.getTasks().getTaskCount());
    }
    return table + formatTasks(workflow.getTasks());
  }

  static String formatState(ByteString state) {
    return state.isEmpty() ? "(the history cannot be replayed)" : state.toStringUtf8();
  }

  private static String formatDueTime(Task task) {
    String time = Instant.ofEpochMilli(task.getDueTimeMs()).toString();
    if (task.getRemote().hasLease()) {
      String worker = task.getRemote().getLease().getWorker();
      return "leased%s until %s"
          .formatted(
              worker.isEmpty()
                  ? ""
                  : " by " + CharMatcher.javaIsoControl().replaceFrom(worker, ' '),
              time);
    } else if (Tasks.isQueued(task)) {
      return "waits for a poll";
    }
    return task.getDueTimeMs() == Tasks.NEVER_DUE_TIME_MS ? "on close" : time;
  }

  private static String formatTasks(TaskPage page) {
    if (page.getTasksCount() == 0) {
      return "";
    }
    TextTable table =
        new TextTable(
            "TASK", "NAME", "EVENT", "DUE", "FAILED ATTEMPTS", "NEXT ATTEMPT", "LAST ERROR");
    for (Task task : page.getTasksList()) {
      TaskAttempts attempts = task.getAttempts();
      table.addRow(
          task.getTaskId(),
          task.getDecision().getName(),
          task.getDecision().getPayload().getType(),
          formatDueTime(task),
          attempts.getFailedCount(),
          task.hasAttempts() ? Instant.ofEpochMilli(Tasks.computeNextAttemptTimeMs(attempts)) : "",
          CharMatcher.javaIsoControl()
              .replaceFrom(
                  (Tasks.hasKeptResult(task)
                          ? "Finished with " + Tasks.describeKeptResult(task) + ", not applied: "
                          : "")
                      + attempts.getLastFailure().getMessage(),
                  ' '));
    }
    return "\n\n"
        + table
        + (page.getNextTaskId().isEmpty()
            ? ""
            : "\nFor more tasks, add --first-task " + page.getNextTaskId());
  }

  /** Parses a JSON argument. A dash stands for standard input. */
  static ByteString readData(String argument) throws IOException {
    ByteString json =
        argument.equals("-")
            ? ByteString.copyFrom(System.in.readNBytes(Protocol.MAX_MESSAGE_BYTES))
            : ByteString.copyFromUtf8(argument);
    if (json.size() == Protocol.MAX_MESSAGE_BYTES) {
      throw new PinlogException(
          ErrorCode.LIMIT_EXCEEDED,
          "Expected at most %d bytes of data, found at least %d"
              .formatted(Protocol.MAX_EVENT_BYTES, json.size()));
    }
    return ApiJson.parseData(json);
  }
}
