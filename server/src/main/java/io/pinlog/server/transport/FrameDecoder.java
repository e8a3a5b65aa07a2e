package io.pinlog.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.pinlog.core.replica.Transport;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits a connection's bytes into verified frames, copying each payload as it arrives. */
final class FrameDecoder extends ByteToMessageDecoder {
  private static final int MAX_HANDSHAKE_BYTES = 4096;

  private static final int MAX_REUSED_BYTES = 2 << 20;

  private @Nullable ByteBuffer reusedBuffer;
  private boolean prefaceExpected;
  private int maxPayloadBytes = MAX_HANDSHAKE_BYTES;
  private boolean failed;
  private @Nullable Frame partialFrame;
  private int receivedBytes;
  private int expectedChecksum;

  FrameDecoder(boolean prefaceExpected) {
    this.prefaceExpected = prefaceExpected;
  }

  /** From now on, a payload is valid only until the next handler returns. */
  void enableBufferReuse() {
    reusedBuffer = ByteBuffer.allocate(0);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (failed) {
      input.skipBytes(input.readableBytes());
    } else if (partialFrame != null) {
      readPayload(partialFrame, input, output);
    } else if (prefaceExpected && input.readableBytes() >= Integer.BYTES) {
      prefaceExpected = false;
      if (input.readInt() != Frame.PREFACE) {
        throw recordFailure("Expected the preface PLOG");
      }
    } else if (input.readableBytes() >= Frame.HEADER_BYTES) {
      int length = input.readInt();
      if (length < 0 || length > maxPayloadBytes) {
        throw recordFailure(
            "Expected a frame of at most %d bytes, found %d".formatted(maxPayloadBytes, length));
      }
      expectedChecksum = input.readInt();
      receivedBytes = 0;
      readPayload(new Frame(input.readByte(), allocatePayload(length)), input, output);
    }
  }

  private ByteBuffer allocatePayload(int length) {
    if (reusedBuffer == null || length > MAX_REUSED_BYTES) {
      return ByteBuffer.allocate(length);
    }
    if (reusedBuffer.capacity() < length) {
      reusedBuffer = ByteBuffer.allocate(length);
    }
    return reusedBuffer.slice(0, length);
  }

  private void readPayload(Frame frame, ByteBuf input, List<Object> output) {
    int count = Math.min(input.readableBytes(), frame.payload().limit() - receivedBytes);
    input.readBytes(frame.payload().array(), receivedBytes, count);
    receivedBytes += count;
    partialFrame = receivedBytes < frame.payload().limit() ? frame : null;
    if (partialFrame == null) {
      if (frame.computeChecksum() != expectedChecksum) {
        throw recordFailure("Checksum mismatch in a frame of " + receivedBytes + " bytes");
      }
      maxPayloadBytes = Transport.MAX_FRAME_BYTES;
      output.add(frame);
    }
  }

  private CorruptedFrameException recordFailure(String message) {
    failed = true;
    return new CorruptedFrameException(message);
  }
}
