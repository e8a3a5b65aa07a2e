package io.pinlog.core.history;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.StoredStream;
import io.pinlog.api.v1.StreamHead;
import io.pinlog.api.v1.StreamState;
import org.jspecify.annotations.Nullable;

/** Encodes the state of a stream, which a store keeps as opaque bytes. */
public final class StreamStates {
  private StreamStates() {}

  /** Parses {@code bytes}, which is null for a stream that has never been stored. */
  public static StreamState parseState(@Nullable ByteString bytes) {
    return bytes == null
        ? StreamState.getDefaultInstance()
        : StoredMessages.parseMessage(StreamState.parser(), bytes);
  }

  /** Like {@link #parseState}, without the cost of copying a message into its builder. */
  public static StreamState.Builder parseMutableState(@Nullable ByteString bytes) {
    StreamState.Builder state = StreamState.newBuilder();
    if (bytes != null) {
      StoredMessages.mergeMessage(state, bytes);
    }

    return state;
  }

  public static ByteString encodeState(StoredStream stream) {
    StreamHead head = stream.getHead();
    StreamState.Builder state =
        StreamState.newBuilder()
            .setNextPosition(head.getNextPosition())
            .setDigest(head.getDigest())
            .setStatus(head.getStatus())
            .setMigrated(head.getMigrated())
            .setPinPosition(stream.getPinPosition())
            .setLastKind(stream.getLastKind())
            .setHeadSnapshots(stream.getHeadSnapshots())
            .setTaskCount(stream.getTaskCount());
    if (head.hasPin()) {
      state.setPin(head.getPin());
    }
    if (head.hasParking()) {
      state.setParking(head.getParking());
    }
    if (stream.hasOwnership()) {
      state.setOwnership(stream.getOwnership());
    }
    return state.build().toByteString();
  }

  /** Like {@link #parseState}, but in the shape that queries return. */
  public static StoredStream decodeState(String streamId, @Nullable ByteString bytes) {
    StreamState state = parseState(bytes);
    StreamHead.Builder head =
        StreamHead.newBuilder()
            .setStreamId(streamId)
            .setNextPosition(state.getNextPosition())
            .setDigest(state.getDigest())
            .setStatus(state.getStatus())
            .setMigrated(state.getMigrated())
            .setPinPosition(state.getPinPosition());
    if (state.hasPin()) {
      head.setPin(state.getPin());
    }
    if (state.hasParking()) {
      head.setParking(state.getParking());
    }
    StoredStream.Builder stream =
        StoredStream.newBuilder()
            .setHead(head)
            .setPinPosition(state.getPinPosition())
            .setLastKind(state.getLastKind())
            .setHeadSnapshots(state.getHeadSnapshots())
            .setTaskCount(state.getTaskCount());
    if (state.hasOwnership()) {
      stream.setOwnership(state.getOwnership());
    }
    return stream.build();
  }
}
