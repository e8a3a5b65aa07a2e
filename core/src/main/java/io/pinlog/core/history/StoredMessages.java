package io.pinlog.core.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.pinlog.core.replica.CorruptDataException;

/** Parses stored protobuf messages. */
public final class StoredMessages {
  private StoredMessages() {}

  /** Throws {@link CorruptDataException} if {@code value} is malformed. */
  public static <T> T parseMessage(Parser<T> parser, ByteString value) {
    try {
      return parser.parseFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw createCorruption(value, e);
    }
  }

  static void mergeMessage(Message.Builder builder, ByteString value) {
    try {
      builder.mergeFrom(value);
    } catch (InvalidProtocolBufferException e) {
      throw createCorruption(value, e);
    }
  }

  private static CorruptDataException createCorruption(ByteString value, Exception cause) {
    return new CorruptDataException(
        "A stored value of " + value.size() + " bytes is malformed", cause);
  }
}
