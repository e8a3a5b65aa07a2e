package io.pinlog.api.link;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Collects messages into a batch. An empty batch is a heartbeat. Not thread-safe. */
public final class LinkWriter {
  private static final int HEADER_BYTES = 1 + 2 * Long.BYTES + Integer.BYTES;
  private static final int INITIAL_CAPACITY = 256 << 10;
  private static final int MAX_RETAINED_CAPACITY = 4 << 20;

  private ByteBuffer buffer = ByteBuffer.allocate(INITIAL_CAPACITY);

  /** Adds the whole message or, if memory runs out, nothing. */
  public void addMessage(LinkMessage kind, long id, long argument, MessageLite body) {
    int bodyBytes = body.getSerializedSize();
    int offset = reserveBytes(bodyBytes);
    try {
      body.writeTo(CodedOutputStream.newInstance(buffer.array(), offset, bodyBytes));
    } catch (IOException e) {
      throw new IllegalStateException(
          "A " + kind + " message exceeds its size of " + bodyBytes + " bytes", e);
    }
    putHeader(kind, id, argument, bodyBytes).position(offset + bodyBytes);
  }

  /** Like {@link #addMessage(LinkMessage, long, long, MessageLite)}, for a serialized body. */
  public void addMessage(LinkMessage kind, long id, long argument, byte[] body) {
    reserveBytes(body.length);
    putHeader(kind, id, argument, body.length).put(body);
  }

  /** Returns the offset of the next message's body. */
  private int reserveBytes(int bodyBytes) {
    int offset = buffer.position();
    int endOffset = offset + HEADER_BYTES + bodyBytes;
    if (endOffset > buffer.capacity()) {
      buffer = ByteBuffer.allocate(Math.max(endOffset, 2 * offset)).put(buffer.array(), 0, offset);
    }
    return offset + HEADER_BYTES;
  }

  private ByteBuffer putHeader(LinkMessage kind, long id, long argument, int bodyBytes) {
    return buffer.put(kind.getCode()).putLong(id).putLong(argument).putInt(bodyBytes);
  }

  public int getByteCount() {
    return buffer.position();
  }

  /**
   * Removes the messages that were added since {@link #getByteCount} returned {@code byteCount}.
   */
  public void truncateTo(int byteCount) {
    buffer.position(byteCount);
  }

  /** Returns the batch, which is valid until the next message is added, and starts a new one. */
  public ByteBuffer takeBatch() {
    ByteBuffer batch = buffer.duplicate().flip();
    buffer.clear();
    if (buffer.capacity() > MAX_RETAINED_CAPACITY) {
      buffer = ByteBuffer.allocate(INITIAL_CAPACITY);
    }
    return batch;
  }
}
