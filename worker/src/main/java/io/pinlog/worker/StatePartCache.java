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

  private final Cache<Key, ByteString> states =
      CacheBuilder.newBuilder().softValues().maximumSize(8).build();

  /** Only a part that comes from {@code query} has the fields beside the state. */
  CompletableFuture<GetWorkflowResponse> readPart(
      GetWorkflowRequest request, Supplier<CompletableFuture<GetWorkflowResponse>> query) {
    ByteString state = states.getIfPresent(new Key(request.getStreamId(), request.getStateHash()));
    if (state != null) {
      return CompletableFuture.completedFuture(
          StateParts.selectPart(
              GetWorkflowResponse.newBuilder().setState(state).build(),
              request.getStateHash(),
              request.getStateOffset()));
    }
    return query
        .get()
        .thenApply(
            workflow -> {
              ByteString hash = Hashes.computeSha256(workflow.getState().toByteArray());
              states.put(new Key(request.getStreamId(), hash), workflow.getState());
              return StateParts.selectPart(workflow, hash, request.getStateOffset());
            });
  }
}
