package io.pinlog.api.link;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;

/** Iterates over the messages of a batch from {@link LinkWriter}. Not thread-safe. */
public final class LinkReader {
  private final byte[] batch;
  private final ByteBuffer buffer;
  private long id;
  private long argument;
  private int bodyOffset;

  /** {@code batch} must not be modified afterwards. */
  public LinkReader(byte[] batch) {
    this.batch = batch;
    buffer = ByteBuffer.wrap(batch);
  }

  public boolean hasNext() {
    return buffer.hasRemaining();
  }

  /** Moves to the next message, which the getters then describe. */
  public LinkMessage readMessage() {
    LinkMessage kind = LinkMessage.fromCode(buffer.get());
    id = buffer.getLong();
    argument = buffer.getLong();
    int bodyBytes = buffer.getInt();
    bodyOffset = buffer.position();
    buffer.position(bodyOffset + bodyBytes);
    return kind;
  }

  public long getId() {
    return id;
  }

  public long getArgument() {
    return argument;
  }

  /** The result retains the whole batch. */
  public ByteString getBody() {
    return UnsafeByteOperations.unsafeWrap(batch, bodyOffset, buffer.position() - bodyOffset);
  }

  public <T> T parseBody(Parser<T> parser) {
    try {
      return parser.parseFrom(batch, bodyOffset, buffer.position() - bodyOffset);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("Link message " + id + " is malformed", e);
    }
  }
}
