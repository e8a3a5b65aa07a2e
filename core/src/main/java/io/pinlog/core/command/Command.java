package io.pinlog.core.command;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.Request;
import io.pinlog.core.history.StreamKey;
import java.util.List;

/** One command of a {@link LogEntry}. */
public sealed interface Command {
  /** Any command, which the state machine must still validate. */
  record Parsed(Request request) implements Command {}

  /** A valid {@link AppendRequest}. */
  record Append(
      StreamKey stream,
      long epoch,
      long expectedPosition,
      List<EncodedRecord> records,
      ByteString headSnapshots)
      implements Command {
    public static Append fromRequest(StreamKey stream, AppendRequest request) {
      return new Append(
          stream,
          request.getEpoch(),
          request.getExpectedPosition(),
          request.getRecordsList().stream().map(EncodedRecord::fromMessage).toList(),
          request.getHeadSnapshots());
    }
  }
}
