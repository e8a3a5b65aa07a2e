package io.pinlog.cli.workflow;

import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.RetryTaskRequest;
import io.pinlog.cli.ClientCommand;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.server.http.ApiJson;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "retry-task",
    description =
        "Start the next attempt at a pending effect or signal, without waiting for its backoff.")
final class RetryTaskCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "STREAM", description = "The workflow, as TYPE/KEY.")
  private String streamId = "";

  @Parameters(
      index = "1",
      paramLabel = "TASK",
      description = "The task's ID, as `pinlog workflow query` shows it.")
  private String taskId = "";

  @Override
  protected void runCommand(PinlogClient client) {
    GetWorkflowResponse workflow =
        Futures.await(
            new WorkflowClient(client)
                .retryTask(
                    RetryTaskRequest.newBuilder()
                        .setStreamId(streamId)
                        .setTaskId(taskId.strip())
                        .build()));
    printResult(
        ApiJson.formatWorkflow(workflow),
        "Started an attempt at %s. For its outcome, run: pinlog workflow query %s"
            .formatted(taskId, streamId));
  }
}
