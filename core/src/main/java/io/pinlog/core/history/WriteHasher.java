package io.pinlog.core.history;

import com.google.protobuf.ByteString;
import io.pinlog.api.ByteSlices;
import java.util.zip.CRC32C;

/** Hashes a set of writes, whatever their order. One thread reuses it for every log entry. */
public final class WriteHasher {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final CRC32C checksum = new CRC32C();
  private final ByteSlices.Visitor checksumUpdater = checksum::update;
  private long hash;

  /** Returns the hash of the writes since the previous call. */
  public long takeHash() {
    long result = hash;
    hash = 0;
    return result;
  }

  /** {@code tag} tells apart the writes that have equal bytes, such as those to two tables. */
  void addWrite(long tag, ByteString key, ByteString value) {
    checksum.reset();
    ByteSlices.visitSlices(key, checksumUpdater);
    ByteSlices.visitSlices(value, checksumUpdater);
    long mixed = (checksum.getValue() + ((long) key.size() << 32) + tag * MULTIPLIER) * MULTIPLIER;
    hash += mixed ^ (mixed >>> 29);
  }
}
