package io.pinlog.cli.workflow;

import com.google.common.primitives.Ints;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Traces;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.ReplyStatus;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.cli.ClientCommand;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.server.http.ApiJson;
import java.io.IOException;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "signal",
    description = "Send a signal. A start signal creates the workflow.",
    footer = "Example: pinlog workflow signal counter/a Add '{\"amount\": 5}'")
final class SignalCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "STREAM", description = "The workflow, as TYPE/KEY.")
  private String streamId = "";

  @Parameters(index = "1", paramLabel = "SIGNAL", description = "The type of the signal.")
  private String signalType = "";

  @Parameters(
      index = "2",
      arity = "0..1",
      paramLabel = "JSON",
      description = "The signal's data, or - to read it from standard input. Default: {}.")
  private String data = "{}";

  @Option(
      names = "--schema-version",
      paramLabel = "N",
      description = "The schema version of the data. Default: 1.")
  private int schemaVersion = 1;

  @Option(
      names = "--request-id",
      paramLabel = "ID",
      description =
          "Repeating the command with the same ID applies the signal once. Default: random.")
  private String requestId = UUID.randomUUID().toString();

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      description = "Wait this long for a deferred reply, and fail unless there is a reply.")
  private int waitSeconds;

  @Option(
      names = "--traceparent",
      paramLabel = "HEADER",
      description = "The W3C trace context that the signal continues.")
  private String traceparent = "";

  @Option(
      names = "--final-if-not-cut-over",
      description =
          "Make NOT_CUT_OVER the final outcome of the request ID, before a write to the legacy database.")
  private boolean finalIfNotCutOver;

  @Override
  protected void runCommand(PinlogClient client) throws IOException {
    if (!traceparent.isEmpty() && Traces.parseContext(traceparent, "") == null) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "--traceparent: expected 00-TRACE_ID-SPAN_ID-FLAGS in lowercase hexadecimal, found "
              + traceparent);
    }
    Payload payload =
        Payload.newBuilder()
            .setType(signalType)
            .setSchemaVersion(schemaVersion)
            .setData(WorkflowOutput.readData(data))
            .build();
    SignalResponse response =
        WorkflowOutput.awaitStep(
            new WorkflowClient(client)
                .sendSignal(
                    SignalRequest.newBuilder()
                        .setStreamId(streamId)
                        .setRequestId(requestId)
                        .setPayload(payload)
                        .setWaitMs(
                            Ints.saturatedCast(WorkflowOutput.parseWait(waitSeconds).toMillis()))
                        .setTraceparent(traceparent)
                        .setFinalIfNotCutOver(finalIfNotCutOver)
                        .build()),
            requestId);
    printResult(
        ApiJson.formatSignal(response),
        WorkflowOutput.formatStep("Applied " + signalType + " to " + streamId, response)
            + describeReply(response));
    if (waitSeconds > 0 && !response.hasReply()) {
      throw new PinlogException(
          response.getReplyStatus() == ReplyStatus.REPLY_PENDING
              ? ErrorCode.UNAVAILABLE
              : ErrorCode.NOT_FOUND,
          "Stream %s: the signal is applied; expected a reply, found %s"
              .formatted(streamId, response.getReplyStatus()));
    }
  }

  private String describeReply(SignalResponse response) {
    Payload reply = response.getReply();
    return switch (response.getReplyStatus()) {
      case REPLY_NONE, UNRECOGNIZED -> "";
      case REPLY_SENT ->
          "\nReply: %s (schema version %d) %s"
              .formatted(reply.getType(), reply.getSchemaVersion(), reply.getData().toStringUtf8());
      case REPLY_PENDING ->
          "\nThe reply is pending. To get it, repeat the command with --wait and --request-id "
              + requestId;
      case REPLY_ABANDONED -> "\nThe workflow closed or was reset before it replied";
    };
  }
}
