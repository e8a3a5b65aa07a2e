package io.pinlog.worker;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.StateParts;
import io.pinlog.api.v1.GetWorkflowRequest;
import io.pinlog.api.v1.GetWorkflowResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps the states that clients are reading in parts, so that a step does not restart such a read.
 * The garbage collector may evict any of them.
 */
final class StatePartCache {
  private record Key(String streamId, ByteString stateHash) {}

  private final Cache<Key, GetWorkflowResponse> states =
      CacheBuilder.newBuilder().softValues().maximumSize(8).build();

  /** Runs {@code query} for every part, so that a deleted stream fails instead of being served. */
  CompletableFuture<GetWorkflowResponse> readPart(
      GetWorkflowRequest request, Supplier<CompletableFuture<GetWorkflowResponse>> query) {
    return query
        .get()
        .thenApply(
            workflow -> {
              ByteString hash = request.getStateHash();
              GetWorkflowResponse kept = states.getIfPresent(new Key(request.getStreamId(), hash));
              if (kept == null) {
                kept = workflow;
                hash = Hashes.computeSha256(workflow.getState().toByteArray());
                states.put(new Key(request.getStreamId(), hash), kept);
              }
              return StateParts.selectPart(kept, hash, request.getStateOffset());
            });
  }
}
