package io.pinlog.cli.workflow;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.cli.ClientCommand;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.server.http.ApiJson;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "result",
    description = "Wait until a workflow has closed, and show its status and last state.")
final class ResultCommand extends ClientCommand {
  @Parameters(paramLabel = "STREAM", description = "The workflow, as TYPE/KEY. It may be archived.")
  private String streamId = "";

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "Fail if the workflow is still open after this time. Default: no limit.")
  private int waitSeconds = Integer.MAX_VALUE;

  @Override
  protected void runCommand(PinlogClient client) {
    Duration wait = WorkflowOutput.parseWait(waitSeconds);
    WorkflowClient workflows = new WorkflowClient(client);
    // The first call fails at once if no node is reachable.
    GetWorkflowResponse result = Futures.await(workflows.awaitResult(streamId, Duration.ZERO));
    if (isOpen(result) && wait.isPositive()) {
      printProgress("Waiting for " + streamId + " to close");
      result = Futures.await(workflows.awaitResult(streamId, wait));
    }
    if (isOpen(result)) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "Workflow %s: expected it to close within %d s, found it %s"
              .formatted(streamId, waitSeconds, ApiJson.formatStatus(result.getHead())));
    }
    printResult(ApiJson.formatResult(result), WorkflowOutput.formatWorkflow(result));
  }

  private static boolean isOpen(GetWorkflowResponse result) {
    return result.getHead().getStatus() == StreamStatus.STREAM_OPEN;
  }
}
