package io.pinlog.cli.workflow;

import io.pinlog.api.v1.SignalResponse;
import io.pinlog.cli.ClientCommand;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.server.http.ApiJson;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "request-cancel",
    description = "Ask a workflow's logic to cancel, so that it can compensate before it closes.")
final class RequestCancelCommand extends ClientCommand {
  @Parameters(paramLabel = "STREAM", description = "The workflow, as TYPE/KEY.")
  private String streamId = "";

  @Option(names = "--reason", paramLabel = "TEXT", description = "A reason for the logic.")
  private String reason = "";

  @Option(
      names = "--request-id",
      paramLabel = "ID",
      description = "Repeating the command with the same ID asks once. Default: random.")
  private String requestId = UUID.randomUUID().toString();

  @Override
  protected void runCommand(PinlogClient client) {
    SignalResponse response =
        WorkflowOutput.awaitStep(
            new WorkflowClient(client).requestCancellation(streamId, requestId, reason), requestId);
    printResult(
        ApiJson.formatSignal(response),
        WorkflowOutput.formatStep(streamId + " accepted the cancellation request", response));
  }
}
