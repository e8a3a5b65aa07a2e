package io.pinlog.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.pinlog.core.replica.Transport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits a connection's bytes into verified frames, copying each payload as it arrives. */
final class FrameDecoder extends ByteToMessageDecoder {
  private static final int MAX_HANDSHAKE_BYTES = 4096;

  private boolean prefaceExpected;
  private int maxPayloadBytes = MAX_HANDSHAKE_BYTES;
  private boolean failed;
  private @Nullable Frame partialFrame;
  private int receivedBytes;
  private int expectedChecksum;

  FrameDecoder(boolean prefaceExpected) {
    this.prefaceExpected = prefaceExpected;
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
      readPayload(new Frame(input.readByte(), new byte[length]), input, output);
    }
  }

  private void readPayload(Frame frame, ByteBuf input, List<Object> output) {
    int count = Math.min(input.readableBytes(), frame.payload().length - receivedBytes);
    input.readBytes(frame.payload(), receivedBytes, count);
    receivedBytes += count;
    partialFrame = receivedBytes < frame.payload().length ? frame : null;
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
