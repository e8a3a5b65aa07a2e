package io.pinlog.cli.retention;

import static io.pinlog.client.Futures.await;

import io.pinlog.api.PinlogException;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.DeleteStreamRequest;
import io.pinlog.api.v1.DeleteStreamResponse;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.cli.ClientCommand;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.RetentionClient;
import io.pinlog.server.http.ApiJson;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code pinlog workflow delete} and {@code pinlog stream delete}. */
public abstract class DeleteCommand extends ClientCommand {
  /** Deletes a workflow. */
  @Command(
      name = "delete",
      description = "Delete a closed workflow permanently, also from its archive.")
  public static final class ForWorkflow extends DeleteCommand {
    @Override
    CompletableFuture<DeleteStreamResponse> startDeletion(
        RetentionClient client, DeleteStreamRequest request) {
      return client.deleteWorkflow(request);
    }
  }

  /** Deletes a plain stream. */
  @Command(name = "delete", description = "Delete a stream that is not a workflow, permanently.")
  public static final class ForStream extends DeleteCommand {
    @Override
    CompletableFuture<DeleteStreamResponse> startDeletion(
        RetentionClient client, DeleteStreamRequest request) {
      return client.deleteStream(request);
    }
  }

  @Parameters(paramLabel = "TYPE/KEY", description = "Its ID, which can never be used again.")
  private String streamId = "";

  @Option(names = "--yes", description = "Confirm the deletion.")
  private boolean confirmed;

  @Option(
      names = "--request-id",
      paramLabel = "ID",
      description = "Makes a refusal final for every attempt with this ID.")
  private String requestId = "";

  abstract CompletableFuture<DeleteStreamResponse> startDeletion(
      RetentionClient client, DeleteStreamRequest request);

  @Override
  protected final void runCommand(PinlogClient client) {
    StreamIds.validateStreamId(streamId);
    if (!confirmed) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Deleting " + streamId + " cannot be undone; repeat the command with --yes");
    }
    var request = DeleteStreamRequest.newBuilder().setStreamId(streamId).setRequestId(requestId);
    DeleteStreamResponse response =
        await(startDeletion(new RetentionClient(client), request.build()));
    printResult(
        ApiJson.formatMessage(response),
        "Deleted %s, which had %,d records".formatted(streamId, response.getRecordCount()));
  }
}
