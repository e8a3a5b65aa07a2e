package io.pinlog.cli.workflow;

import io.pinlog.api.v1.GetWorkflowRequest;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.cli.ClientCommand;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.server.http.ApiJson;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "query",
    description = "Show a workflow's status, state, and pending timers, effects and signals.")
final class QueryCommand extends ClientCommand {
  @Parameters(paramLabel = "STREAM", description = "The workflow, as TYPE/KEY.")
  private String streamId = "";

  @Option(
      names = "--first-task",
      paramLabel = "TASK",
      description = "List the pending tasks from this ID on.")
  private String firstTaskId = "";

  @Override
  protected void runCommand(PinlogClient client) {
    GetWorkflowResponse workflow =
        Futures.await(
            new WorkflowClient(client)
                .getWorkflow(
                    GetWorkflowRequest.newBuilder()
                        .setStreamId(streamId)
                        .setIncludeTasks(true)
                        .setFirstTaskId(firstTaskId)
                        .build()));
    printResult(ApiJson.formatWorkflow(workflow), WorkflowOutput.formatWorkflow(workflow));
  }
}
