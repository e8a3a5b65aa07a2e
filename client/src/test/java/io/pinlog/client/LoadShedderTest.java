package io.pinlog.client;

import static io.pinlog.client.LoadShedder.MAX_UNREAD_CALLS;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Failures;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StoreCommand;
import org.junit.jupiter.api.Test;

final class LoadShedderTest {
  private static final Request APPEND =
      Request.newBuilder()
          .setStoreCommand(StoreCommand.newBuilder().setAppend(AppendRequest.getDefaultInstance()))
          .build();
  private static final Request HANDOFF =
      Request.newBuilder()
          .setStoreCommand(
              StoreCommand.newBuilder().setHandoff(HandoffRequest.getDefaultInstance()))
          .build();

  @Test
  void refusesOnlyWritesThatAnOverloadedNodeIsFarFromReading() {
    LoadShedder shedder = new LoadShedder();
    assertThat(shedder.isRefused(APPEND, MAX_UNREAD_CALLS, 0)).isFalse();

    shedder.recordResponse(Failures.createResponse(ErrorCode.OVERLOADED, "Full"), 0);
    assertThat(shedder.isRefused(APPEND, MAX_UNREAD_CALLS, 0)).isTrue();
    assertThat(shedder.isRefused(HANDOFF, MAX_UNREAD_CALLS, 0)).isFalse();
    assertThat(shedder.isRefused(APPEND, MAX_UNREAD_CALLS, LoadShedder.OVERLOAD_EXPIRY_NANOS))
        .isFalse();

    shedder.recordResponse(Response.newBuilder().setCallId(1).build(), 0);
    assertThat(shedder.isRefused(APPEND, MAX_UNREAD_CALLS, 0)).isFalse();
  }
}
