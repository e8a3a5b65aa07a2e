package io.pinlog.cli.workflow;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.cli.TextTable;
import io.pinlog.client.Futures;
import io.pinlog.server.http.ApiJson;
import java.util.concurrent.Future;

/** The text forms of the workflow commands' results. */
final class WorkflowOutput {
  private WorkflowOutput() {}

  /** Waits for a step. If its outcome is unknown, the error says how to retry safely. */
  static SignalResponse awaitStep(Future<SignalResponse> step, String requestId) {
    try {
      return Futures.await(step);
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      throw new PinlogException(
          e.getCode(),
          e.getMessage() + ". To retry without applying it twice, add --request-id " + requestId,
          e);
    }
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
      table.addRow("Reason:", head.getParking().getReason());
    }
    table.addRow("Position:", head.getNextPosition() - 1);
    table.addRow("Logic version:", head.getPin().getLogicVersion());
    table.addRow("Schema version:", head.getPin().getSchemaVersion());
    table.addRow(
        "State:",
        workflow.getState().isEmpty()
            ? "(the history cannot be replayed)"
            : workflow.getState().toStringUtf8());
    return table.toString();
  }
}
