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
    name = "cancel",
    description = "Close a workflow without running its logic. Its timers are deleted.")
final class CancelCommand extends ClientCommand {
  @Parameters(paramLabel = "STREAM", description = "The workflow, as TYPE/KEY.")
  private String streamId = "";

  @Option(
      names = "--reason",
      paramLabel = "TEXT",
      description = "A reason to store in the history.")
  private String reason = "";

  @Option(
      names = "--request-id",
      paramLabel = "ID",
      description =
          "Repeating the command with the same ID gives the same result. Default: random.")
  private String requestId = UUID.randomUUID().toString();

  @Override
  protected void runCommand(PinlogClient client) {
    SignalResponse response =
        WorkflowOutput.awaitStep(
            new WorkflowClient(client).cancelWorkflow(streamId, requestId, reason), requestId);
    printResult(
        ApiJson.formatSignal(response),
        WorkflowOutput.formatStep("Cancelled " + streamId, response));
  }
}
