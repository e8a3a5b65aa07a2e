package io.pinlog.cli.workflow;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.FindRecordRequest;
import io.pinlog.api.v1.ReadStreamRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.server.http.ApiJson;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "cancel",
    description = "Close workflows without running their logic. Their timers are deleted.")
final class CancelCommand extends BulkCommand {
  @Option(
      names = "--request-id",
      paramLabel = "ID",
      description =
          "Repeating the command with the same ID gives the same result. Default: random.")
  private String requestId = UUID.randomUUID().toString();

  @Override
  void runForOne(PinlogClient client, String workflowId) {
    if (dryRun) {
      StreamHead head = readHead(client, workflowId);
      printResult(
          ApiJson.formatHead(head),
          head.getStatus() == StreamStatus.STREAM_OPEN
              ? "Would cancel " + workflowId
              : workflowId + " is already closed");
      return;
    }
    SignalResponse response =
        WorkflowOutput.awaitStep(
            new WorkflowClient(client).cancelWorkflow(workflowId, requestId, reason), requestId);
    printResult(
        ApiJson.formatSignal(response),
        WorkflowOutput.formatStep("Cancelled " + workflowId, response));
  }

  @Override
  Outcome changeWorkflow(PinlogClient client, String workflowId) {
    StreamHead head = readHead(client, workflowId);
    boolean isOpen = head.getStatus() == StreamStatus.STREAM_OPEN;
    if (dryRun) {
      return isOpen ? createOutcome(head.getNextPosition()) : Outcome.SKIPPED;
    }
    // A refusal would be stored for seven days, within the application's quota.
    if (!isOpen && !isRepetition(client, workflowId)) {
      return Outcome.SKIPPED;
    }
    try {
      return createOutcome(
          Futures.await(new WorkflowClient(client).cancelWorkflow(workflowId, requestId, reason))
              .getPosition());
    } catch (PinlogException e) {
      if (e.getFailure().getReason().equals("WORKFLOW_CLOSED")) {
        return Outcome.SKIPPED;
      }
      throw e;
    }
  }

  @Override
  String describeAction() {
    return dryRun ? "Would cancel" : "Cancelled";
  }

  private boolean isRepetition(PinlogClient client, String workflowId) {
    return Futures.await(
            new StoreClient(client)
                .findRecord(
                    FindRecordRequest.newBuilder()
                        .setStreamId(workflowId)
                        .setRequestId(requestId)
                        .build()))
        .hasRecord();
  }

  private static Outcome createOutcome(long position) {
    return new Outcome("cancellation at position " + position, /* needsReview= */ false);
  }

  private static StreamHead readHead(PinlogClient client, String workflowId) {
    return Futures.await(
            new StoreClient(client)
                .readStream(
                    ReadStreamRequest.newBuilder()
                        .setStreamId(workflowId)
                        .setMaxRecordCount(1)
                        .build()))
        .getHead();
  }
}
