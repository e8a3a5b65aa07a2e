package io.pinlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import org.junit.jupiter.api.Test;

class EventStreamTest {
  @Test
  void reconnectionDuringAnOutageKeepsItsPositionAndEnds() {
    EventStream events = openWithFailure(ErrorCode.UNAVAILABLE, "no leader", "6");
    assertThat(events.status().code()).isEqualTo(200);
    assertThat(events.readEvents()).matches("id: 6\n\n: .*no leader.*\n\n");
    assertThat(events.readEvents()).isNull();
  }

  @Test
  void firstConnectionAndPermanentFailuresGetAnErrorStatus() {
    assertThatThrownBy(() -> openWithFailure(ErrorCode.UNAVAILABLE, "no leader", ""))
        .hasMessage("no leader");
    assertThatThrownBy(() -> openWithFailure(ErrorCode.STREAM_DELETED, "deleted", "6"))
        .hasMessage("deleted");
    assertThatThrownBy(() -> openWithFailure(ErrorCode.UNAVAILABLE, Failures.FENCED_MESSAGE, "6"))
        .hasMessage(Failures.FENCED_MESSAGE);
  }

  private static EventStream openWithFailure(ErrorCode code, String message, String lastId) {
    return EventStream.open(
        () -> {
          throw new PinlogException(code, message);
        },
        lastId);
  }
}
