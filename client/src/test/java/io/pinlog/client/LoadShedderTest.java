package io.pinlog.client;

import static io.pinlog.client.LoadShedder.MIN_UNREAD_LIMIT;
import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.Failures;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HandoffRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.StoreCommand;
import java.util.List;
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

  private static final Response REFUSAL = Failures.createResponse(ErrorCode.OVERLOADED, "Full");

  private final LoadShedder shedder = new LoadShedder();

  @Test
  void refusesOnlyWritesThatAnOverloadedNodeIsFarFromReading() {
    shedder.recordSentCalls(MIN_UNREAD_LIMIT - 10);
    shedder.addUnsentCalls(10);
    shedder.recordResult(HANDOFF, REFUSAL, 0);
    assertThat(shedder.isRefused(APPEND, 0)).isFalse();

    shedder.recordResult(APPEND, REFUSAL, 0);
    assertThat(shedder.isRefused(APPEND, 0)).isTrue();
    assertThat(shedder.isRefused(HANDOFF, 0)).isFalse();

    shedder.recordResponses(List.of(Response.newBuilder().setCallId(1).build()));
    assertThat(shedder.isRefused(APPEND, 0)).isFalse();
  }

  @Test
  void limitGrowsAfterTheLastRefusalAndThenExpires() {
    shedder.recordResult(APPEND, REFUSAL, 0);
    shedder.recordSentCalls(MIN_UNREAD_LIMIT + 5);
    assertThat(shedder.isRefused(APPEND, 5 * LoadShedder.NANOS_PER_ADDED_CALL)).isTrue();
    assertThat(shedder.isRefused(APPEND, 6 * LoadShedder.NANOS_PER_ADDED_CALL)).isFalse();

    shedder.recordSentCalls(1_000_000);
    assertThat(shedder.isRefused(APPEND, LoadShedder.OVERLOAD_EXPIRY_NANOS - 1)).isTrue();
    assertThat(shedder.isRefused(APPEND, LoadShedder.OVERLOAD_EXPIRY_NANOS)).isFalse();
  }

  @Test
  void callsOfAFailedConnectionAreNotUnread() {
    shedder.recordResult(APPEND, REFUSAL, 0);
    shedder.recordSentCalls(MIN_UNREAD_LIMIT);
    shedder.recordConnectionFailure();
    assertThat(shedder.isRefused(APPEND, 0)).isFalse();
  }
}
