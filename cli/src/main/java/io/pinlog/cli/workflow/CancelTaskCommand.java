package io.pinlog.cli.workflow;

import io.pinlog.api.v1.CancelTaskRequest;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.server.http.ApiJson;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "cancel-task",
    description =
        "End a pending task: delete a timer, fail an effect with its failure event, or refuse a signal.")
final class CancelTaskCommand extends TaskCommand {
  @Option(
      names = "--reason",
      paramLabel = "TEXT",
      description = "A reason to store in the history.")
  private String reason = "";

  @Override
  protected void runCommand(PinlogClient client) {
    GetWorkflowResponse workflow =
        Futures.await(
            new WorkflowClient(client)
                .cancelTask(
                    CancelTaskRequest.newBuilder()
                        .setStreamId(streamId)
                        .setRequestId(UUID.randomUUID().toString())
                        .setTaskId(taskId.strip())
                        .setReason(reason)
                        .build()));
    printResult(ApiJson.formatWorkflow(workflow), WorkflowOutput.formatWorkflow(workflow));
  }
}
