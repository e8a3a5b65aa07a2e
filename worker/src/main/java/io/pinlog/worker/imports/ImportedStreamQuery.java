package io.pinlog.worker.imports;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GetWorkflowResponse;
import io.pinlog.api.v1.LoadStreamResponse;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.client.Futures;
import io.pinlog.client.StoreClient;
import io.pinlog.worker.extension.WorkerContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Answers a query of a workflow whose stream an import owns. The importer appends without this
 * worker's knowledge, so the state is folded from the store each time, and a failure parks nothing.
 */
public final class ImportedStreamQuery {
  private final WorkerContext context;
  private final StoreClient store;

  public ImportedStreamQuery(WorkerContext context) {
    this.context = context;
    this.store = new StoreClient(context.getExecutor());
  }

  /** Returns the result of {@code query}, unless that is {@code NOT_CUT_OVER}. Does not block. */
  public CompletableFuture<GetWorkflowResponse> recoverQuery(
      String streamId, CompletableFuture<GetWorkflowResponse> query) {
    return query.exceptionallyCompose(
        error ->
            PinlogException.from(error).getCode() == ErrorCode.NOT_CUT_OVER
                ? CompletableFuture.supplyAsync(
                    () -> getWorkflow(streamId), Thread::startVirtualThread)
                : CompletableFuture.failedFuture(error));
  }

  static PinlogException createUnservedError(String streamId, int logicVersion) {
    return new PinlogException(
        ErrorCode.UNKNOWN_VERSION,
        "Stream %s: expected a release for logic version %d, found none"
            .formatted(streamId, logicVersion));
  }

  private GetWorkflowResponse getWorkflow(String streamId) {
    LoadStreamResponse stream = Futures.await(store.loadHead(streamId));
    if (!stream.hasHead()) {
      throw new PinlogException(
          ErrorCode.NOT_FOUND,
          "Workflow " + streamId + " does not exist: its import has stored no row for it so far");
    }
    int logicVersion = stream.getHead().getPin().getLogicVersion();
    return context
        .inspectStreams(
            List.of(streamId),
            logicVersion,
            getRelease(streamId, logicVersion),
            /* urgent= */ false,
            (head, state) -> {
              if (!state.getInstance().needsImportCompleted()) {
                throw new PinlogException(
                    ErrorCode.UNAVAILABLE, "Stream " + streamId + " was cut over during the query");
              }
              return GetWorkflowResponse.newBuilder()
                  .setHead(head)
                  .setState(state.getInstance().getStateJson())
                  .setImporting(true)
                  .build();
            })
        .getFirst();
  }

  private ByteString getRelease(String streamId, int logicVersion) {
    String streamType = StreamIds.getType(streamId);
    VersionAssignment assignment =
        Deployments.findReplayAssignment(
            MappingCheckExtension.getDeployment(context, Slots.computeSlot(streamId), streamType),
            streamType,
            logicVersion);
    if (assignment == null) {
      throw createUnservedError(streamId, logicVersion);
    }
    return assignment.getRelease();
  }
}
