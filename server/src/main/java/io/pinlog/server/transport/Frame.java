package io.pinlog.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** One message of the peer protocol: payload length, CRC32C, type and payload. */
record Frame(byte type, ByteBuffer payload) {
  /** "PLOG", which the connecting side sends before its first frame. */
  static final int PREFACE = 0x504c4f47;

  static final int HEADER_BYTES = 2 * Integer.BYTES + 1;

  static final byte HANDSHAKE = 1;
  static final byte HEARTBEAT = 2;
  static final byte REPLICATION = 3;
  static final byte CONTROL = 4;
  static final byte GOSSIP = 5;

  Frame(byte type, byte[] payload) {
    this(type, ByteBuffer.wrap(payload));
  }

  /** Encodes a frame whose payload {@code payloadWriter} writes directly into the I/O buffer. */
  static ByteBuf encodeFrame(
      ByteBufAllocator allocator, byte type, int payloadBytes, Consumer<ByteBuffer> payloadWriter) {
    ByteBuf buffer = allocator.ioBuffer(HEADER_BYTES + payloadBytes);
    ByteBuffer payload = buffer.nioBuffer(HEADER_BYTES, payloadBytes);
    payloadWriter.accept(payload.duplicate());
    return buffer
        .writeInt(payloadBytes)
        .writeInt(new Frame(type, payload).computeChecksum())
        .writeByte(type)
        .writerIndex(HEADER_BYTES + payloadBytes);
  }

  int computeChecksum() {
    CRC32C checksum = new CRC32C();
    checksum.update(type);
    checksum.update(payload.duplicate());
    return (int) checksum.getValue();
  }

  ByteBuf toBuffer(ByteBufAllocator allocator) {
    return encodeFrame(allocator, type, payload.remaining(), this::writePayload);
  }

  void writePayload(ByteBuffer output) {
    output.put(payload.duplicate());
  }
}
