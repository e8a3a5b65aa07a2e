package io.pinlog.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.zip.CRC32C;

/** One message of the peer protocol: payload length, CRC32C, type and payload. */
@SuppressWarnings("ArrayRecordComponent") // Payloads are shared to avoid copies.
record Frame(byte type, byte[] payload) {
  /** "PLOG", which the connecting side sends before its first frame. */
  static final int PREFACE = 0x504c4f47;

  static final int HEADER_BYTES = 2 * Integer.BYTES + 1;

  static final byte HANDSHAKE = 1;
  static final byte HEARTBEAT = 2;
  static final byte REPLICATION = 3;
  static final byte CONTROL = 4;
  static final byte GOSSIP = 5;

  int computeChecksum() {
    CRC32C checksum = new CRC32C();
    checksum.update(type);
    checksum.update(payload);
    return (int) checksum.getValue();
  }

  ByteBuf toBuffer(ByteBufAllocator allocator) {
    return allocator
        .ioBuffer(HEADER_BYTES + payload.length)
        .writeInt(payload.length)
        .writeInt(computeChecksum())
        .writeByte(type)
        .writeBytes(payload);
  }
}
