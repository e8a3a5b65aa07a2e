package io.pinlog.core.history;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.StoredStream;
import io.pinlog.api.v1.StreamHead;
import org.jspecify.annotations.Nullable;

/** Encodes the state of a stream, which a store keeps as opaque bytes. */
public final class StreamStates {
  private StreamStates() {}

  public static ByteString encodeState(StoredStream stream) {
    return stream.toByteString();
  }

  /** Decodes {@code state}, which is null for a stream that has never been stored. */
  public static StoredStream decodeState(String streamId, @Nullable ByteString state) {
    return state == null
        ? StoredStream.newBuilder().setHead(StreamHead.newBuilder().setStreamId(streamId)).build()
        : StoredMessages.parseMessage(StoredStream.parser(), state);
  }
}
