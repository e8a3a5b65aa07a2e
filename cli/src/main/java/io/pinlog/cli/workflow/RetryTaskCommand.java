package io.pinlog.cli.workflow;

import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.RetryTaskRequest;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.server.http.ApiJson;
import picocli.CommandLine.Command;

@Command(
    name = "retry-task",
    description =
        "Start the next attempt at a pending effect or signal, without waiting for its backoff.")
final class RetryTaskCommand extends TaskCommand {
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
