package io.pinlog.worker;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.GetWorkflowRequest;
import io.pinlog.api.v1.GetWorkflowResponse;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StatePartCacheTest {
  @Test
  void keptStateOfADeletedStreamIsNotServed() {
    StatePartCache cache = new StatePartCache();
    GetWorkflowRequest.Builder request =
        GetWorkflowRequest.newBuilder().setStreamId("claim/a").setStateOffset(0);
    GetWorkflowResponse workflow =
        GetWorkflowResponse.newBuilder().setState(ByteString.copyFromUtf8("{}")).build();
    request.setStateHash(
        cache
            .readPart(request.build(), () -> CompletableFuture.completedFuture(workflow))
            .join()
            .getStateHash());
    PinlogException deletion =
        new PinlogException(ErrorCode.NOT_FOUND, "Stream claim/a is deleted");

    assertThatThrownBy(
            cache.readPart(request.build(), () -> CompletableFuture.failedFuture(deletion))::join)
        .hasCause(deletion);
  }
}
