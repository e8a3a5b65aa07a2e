package io.pinlog.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecordOrBuilder;
import java.security.MessageDigest;

/**
 * The decision digest, specified in docs/internals/formats/digest.md. The encoding is frozen: any
 * change needs a new engine version.
 */
public final class Digests {
  /** The engine version that defined this encoding. The later {@link EngineVersions} share it. */
  public static final int ENGINE_VERSION = 1;

  private static final ThreadLocal<Encoder> ENCODERS = ThreadLocal.withInitial(Encoder::new);

  private Digests() {}

  /**
   * Returns the digest of {@code record}, given the digest of the record before it (empty at
   * position 0). Position, epoch, log index, release and request ID do not affect the result.
   */
  public static ByteString computeDigest(ByteString previousDigest, StreamRecordOrBuilder record) {
    Encoder encoder = ENCODERS.get();
    encoder.resetState();
    encoder.writeInt(ENGINE_VERSION);
    encoder.writeBytes(previousDigest);
    encoder.writeInt(record.getKindValue());
    encoder.writeLong(record.getTimeMs());
    encoder.writeString(record.getTaskId());
    encoder.writePresence(record.hasPin());
    if (record.hasPin()) {
      encoder.writeInt(record.getPin().getLogicVersion());
      encoder.writeInt(record.getPin().getSchemaVersion());
      encoder.writeInt(record.getPin().getEngineVersion());
    }
    encoder.writePayload(record.hasPayload(), record.getPayload());
    encoder.writePayload(record.hasDeliveredPayload(), record.getDeliveredPayload());
    encoder.writeInt(record.getDecisionsCount());
    for (int index = 0; index < record.getDecisionsCount(); index++) {
      Decision decision = record.getDecisions(index);
      encoder.writeInt(decision.getKindValue());
      encoder.writeString(decision.getName());
      encoder.writePayload(decision.hasPayload(), decision.getPayload());
      encoder.writeLong(decision.getDueTimeMs());
    }
    encoder.flush();
    return UnsafeByteOperations.unsafeWrap(encoder.sha256.digest());
  }

  /** Buffers the encoding, so that a typical record is hashed in one call. */
  private static final class Encoder {
    private static final int MAX_DIRECT_STRING_LENGTH = 64;

    private final MessageDigest sha256 = Hashes.createSha256();
    private final byte[] buffer = new byte[1024];
    private int length;

    /** An error, such as a stack overflow, may have ended the previous computation. */
    void resetState() {
      sha256.reset();
      length = 0;
    }

    void writePresence(boolean present) {
      buffer[reserveBytes(1)] = (byte) (present ? 1 : 0);
    }

    void writeInt(int value) {
      int offset = reserveBytes(Integer.BYTES);
      buffer[offset] = (byte) (value >>> 24);
      buffer[offset + 1] = (byte) (value >>> 16);
      buffer[offset + 2] = (byte) (value >>> 8);
      buffer[offset + 3] = (byte) value;
    }

    void writeLong(long value) {
      writeInt((int) (value >>> 32));
      writeInt((int) value);
    }

    void writeString(String value) {
      if (value.length() > MAX_DIRECT_STRING_LENGTH || !tryWriteAscii(value)) {
        writeBytes(UnsafeByteOperations.unsafeWrap(value.getBytes(UTF_8)));
      }
    }

    private boolean tryWriteAscii(String value) {
      int startOffset = reserveBytes(Integer.BYTES + value.length());
      length = startOffset;
      for (int index = 0; index < value.length(); index++) {
        char character = value.charAt(index);
        if (character >= 0x80) {
          return false;
        }
        buffer[startOffset + Integer.BYTES + index] = (byte) character;
      }
      writeInt(value.length());
      length += value.length();
      return true;
    }

    void writeBytes(ByteString value) {
      int byteCount = value.size();
      writeInt(byteCount);
      if (byteCount <= buffer.length) {
        value.copyTo(buffer, reserveBytes(byteCount));
      } else {
        flush();
        sha256.update(value.asReadOnlyByteBuffer());
      }
    }

    void writePayload(boolean present, Payload payload) {
      writePresence(present);
      if (present) {
        writeString(payload.getType());
        writeInt(payload.getSchemaVersion());
        writeBytes(payload.getData());
      }
    }

    /** Returns the offset of the reserved bytes in the buffer. */
    private int reserveBytes(int byteCount) {
      if (length + byteCount > buffer.length) {
        flush();
      }
      length += byteCount;
      return length - byteCount;
    }

    void flush() {
      sha256.update(buffer, 0, length);
      length = 0;
    }
  }
}
