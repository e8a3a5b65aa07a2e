package io.pinlog.cli.workflow;

import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.RetryTaskRequest;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.server.http.ApiJson;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "retry-task",
    description =
        "Start the next attempt at a pending effect or signal, without waiting for its backoff.")
final class RetryTaskCommand extends TaskCommand {
  @Option(
      names = "--discard-result",
      paramLabel = "ATTEMPT",
      description =
          "Discard the result that this attempt at an effect has kept, so that the effect runs again. ATTEMPT is the task's count of failed attempts.")
  private int discardedAttempt;

  @Override
  protected void runCommand(PinlogClient client) {
    GetWorkflowResponse workflow =
        Futures.await(
            new WorkflowClient(client)
                .retryTask(
                    RetryTaskRequest.newBuilder()
                        .setStreamId(streamId)
                        .setTaskId(taskId.strip())
                        .setDiscardedAttempt(discardedAttempt)
                        .build()));
    printResult(
        ApiJson.formatWorkflow(workflow),
        workflow.getHead().hasParking()
            ? "%s runs again after: pinlog workflow unpark %s".formatted(taskId, streamId)
            : "Started an attempt at %s. For its outcome, run: pinlog workflow query %s"
                .formatted(taskId, streamId));
  }
}
