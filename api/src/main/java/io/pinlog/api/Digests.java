package io.pinlog.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecordOrBuilder;
import java.nio.ByteBuffer;
import java.security.MessageDigest;

/**
 * The decision digest, specified in docs/formats/digest.md. The encoding is frozen: any change
 * needs a new engine version.
 */
public final class Digests {
  /** The {@code engine_version} of new pins, and the only one that exists. */
  public static final int ENGINE_VERSION = 1;

  private Digests() {}

  /**
   * Returns the digest of {@code record}, given the digest of the record before it (empty at
   * position 0). Position, epoch, log index, release and request ID do not affect the result.
   */
  public static ByteString computeDigest(ByteString previousDigest, StreamRecordOrBuilder record) {
    Encoder encoder = new Encoder();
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
    private final MessageDigest sha256 = Hashes.createSha256();
    private final ByteBuffer buffer = ByteBuffer.allocate(1024);

    void writePresence(boolean present) {
      reserveBytes(1).put((byte) (present ? 1 : 0));
    }

    void writeInt(int value) {
      reserveBytes(Integer.BYTES).putInt(value);
    }

    void writeLong(long value) {
      reserveBytes(Long.BYTES).putLong(value);
    }

    void writeString(String value) {
      writeBytes(UnsafeByteOperations.unsafeWrap(value.getBytes(UTF_8)));
    }

    void writeBytes(ByteString value) {
      writeInt(value.size());
      if (value.size() <= buffer.capacity()) {
        value.copyTo(reserveBytes(value.size()));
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

    private ByteBuffer reserveBytes(int byteCount) {
      if (buffer.remaining() < byteCount) {
        flush();
      }
      return buffer;
    }

    void flush() {
      sha256.update(buffer.flip());
      buffer.clear();
    }
  }
}
