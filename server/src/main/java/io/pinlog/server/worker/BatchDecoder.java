package io.pinlog.server.worker;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits the worker's bytes into length-prefixed arrays. It copies each byte once, as it arrives.
 */
final class BatchDecoder extends ByteToMessageDecoder {
  private byte @Nullable [] batch;
  private int receivedBytes;

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (batch == null) {
      if (input.readableBytes() < Integer.BYTES) {
        return;
      }
      batch = new byte[input.readInt()];
      receivedBytes = 0;
    }
    int count = Math.min(input.readableBytes(), batch.length - receivedBytes);
    input.readBytes(batch, receivedBytes, count);
    receivedBytes += count;
    if (receivedBytes == batch.length) {
      output.add(batch);
      batch = null;
    }
  }
}
