package io.pinlog.server.forward;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.BlobRequest;
import io.pinlog.api.v1.FanOutRequest;
import io.pinlog.api.v1.PartitionState;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.ResponseBatch;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.VersionCounts;
import io.pinlog.server.release.ReleaseStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Executes one part of another process's fan-out. Thread-safe and non-blocking. */
public final class FanOutRelay {
  private static final long MAX_TIMEOUT_MS = 300_000;

  private final PinlogClient client;
  private final ReleaseStore releases;

  public FanOutRelay(PinlogClient client, ReleaseStore releases) {
    this.client = client;
    this.releases = releases;
  }

  /** The future never fails: an error is a failure response. */
  public CompletableFuture<Response> handleRequest(FanOutRequest request) {
    return adoptRelease(request)
        .thenCompose(this::executeVariants)
        .thenApply(
            responses ->
                request.getMergeVersionCounts() ? mergeVersionCounts(responses) : responses)
        .thenApply(
            responses ->
                Response.newBuilder()
                    .setFanOut(ResponseBatch.newBuilder().addAllResponses(responses))
                    .build())
        .exceptionally(FanOutRelay::convertError);
  }

  /** Makes this node the source of a JAR that is being replicated, for its part of the tree. */
  private CompletableFuture<FanOutRequest> adoptRelease(FanOutRequest request) {
    BlobRequest blob = request.getTemplate().getBlob();
    if (!blob.hasReplicateInGroup()) {
      return CompletableFuture.completedFuture(request);
    }
    return releases
        .obtainSource(blob.getRelease(), blob.getReplicateInGroup().getSourceAddress())
        .thenApply(
            source -> {
              FanOutRequest.Builder adopted = request.toBuilder();
              adopted
                  .getTemplateBuilder()
                  .getBlobBuilder()
                  .getReplicateInGroupBuilder()
                  .setSourceAddress(source);
              return adopted.build();
            });
  }

  private CompletableFuture<List<Response>> executeVariants(FanOutRequest request) {
    Duration timeout = Duration.ofMillis(Math.clamp(request.getTimeoutMs(), 1, MAX_TIMEOUT_MS));
    return Futures.collectResults(
        client.withTimeout(timeout).executeAll(request).stream()
            .map(result -> result.exceptionally(FanOutRelay::convertError))
            .toList());
  }

  /** A state has every deployment, so a thousand whole states would not fit in one response. */
  private static List<Response> mergeVersionCounts(List<Response> responses) {
    List<Response> mergedResponses = new ArrayList<>();
    boolean hasTotals = false;
    for (Response response : responses) {
      Response.Builder merged = response.toBuilder();
      if (response.getStore().hasPartitionState()) {
        PartitionState.Builder state = merged.getStoreBuilder().getPartitionStateBuilder();
        if (hasTotals) {
          state.clear().setSlots(response.getStore().getPartitionState().getSlots());
        } else {
          state
              .clearVersionCounts()
              .addAllVersionCounts(VersionCounts.sumCounts(responses).listCounts());
          hasTotals = true;
        }
      }
      mergedResponses.add(merged.build());
    }
    return mergedResponses;
  }

  private static Response convertError(Throwable error) {
    return PinlogException.from(error).toResponse();
  }
}
