package io.pinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.CorruptedFrameException;
import io.pinlog.fuzz.FuzzTarget;
import java.util.List;

/** The decoded frames encode to a prefix of the input, however the network splits it. */
public final class PeerFrameTarget implements FuzzTarget {
  @Override
  public List<byte[]> createSeeds() {
    return List.of(
        encodeFrames(
            List.of(
                new Frame(Frame.HANDSHAKE, new byte[12]),
                new Frame(Frame.HEARTBEAT, new byte[0]),
                new Frame(Frame.REPLICATION, new byte[40]))));
  }

  @Override
  public boolean checkInput(byte[] input) {
    List<Frame> frames = decodeFrames(input, input.length);
    byte[] encoded = encodeFrames(frames);
    if (frames.isEmpty()) {
      return false;
    }
    assertThat(input).startsWith(encoded);
    assertThat(encodeFrames(decodeFrames(encoded, 1 + input.length % 11))).isEqualTo(encoded);
    return true;
  }

  private static List<Frame> decodeFrames(byte[] input, int packetBytes) {
    EmbeddedChannel channel = new EmbeddedChannel(new FrameDecoder(true));
    try {
      for (int offset = 0; offset < input.length; offset += packetBytes) {
        channel.writeInbound(
            Unpooled.copiedBuffer(input, offset, Math.min(packetBytes, input.length - offset)));
      }
    } catch (CorruptedFrameException e) {
      assertThat(e.getMessage()).isNotBlank();
    }
    List<Frame> frames = channel.inboundMessages().stream().map(Frame.class::cast).toList();
    channel.finishAndReleaseAll();
    return frames;
  }

  private static byte[] encodeFrames(List<Frame> frames) {
    ByteBuf output = Unpooled.buffer().writeInt(Frame.PREFACE);
    for (Frame frame : frames) {
      ByteBuf buffer = frame.toBuffer(UnpooledByteBufAllocator.DEFAULT);
      output.writeBytes(buffer);
      buffer.release();
    }
    return ByteBufUtil.getBytes(output);
  }
}
