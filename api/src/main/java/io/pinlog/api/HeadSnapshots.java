package io.pinlog.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.pinlog.api.v1.Snapshot;
import io.pinlog.api.v1.StreamHead;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the small snapshots that an append stores in its stream's head, where they need no stream
 * ID, position or digest. Each entry is a release, a checksum, a length and the state.
 */
public final class HeadSnapshots {
  /** A larger state would cost each step more than it saves, and displace other cached heads. */
  public static final int MAX_STATE_BYTES = 256;

  /** The serving release, its shadow and a standby. */
  private static final int MAX_ENTRY_COUNT = 3;

  private static final int RELEASE_BYTES = 32;
  private static final int HEADER_BYTES = RELEASE_BYTES + Integer.BYTES + Short.BYTES;

  private HeadSnapshots() {}

  /** Returns one entry. Entries are concatenated. */
  public static ByteString encodeEntry(Snapshot snapshot) {
    ByteBuffer entry = ByteBuffer.allocate(HEADER_BYTES + snapshot.getState().size());
    snapshot.getRelease().copyTo(entry);
    entry.putInt(snapshot.getChecksum()).putShort((short) snapshot.getState().size());
    snapshot.getState().copyTo(entry);
    return UnsafeByteOperations.unsafeWrap(entry.array());
  }

  /** The other methods require entries for which this is true. */
  public static boolean isValid(ByteString entries) {
    int offset = 0;
    for (int count = 0;
        count < MAX_ENTRY_COUNT && offset + HEADER_BYTES <= entries.size();
        count++) {
      int endOffset = getEndOffset(entries, offset);
      if (endOffset - offset > HEADER_BYTES + MAX_STATE_BYTES) {
        return false;
      }
      offset = endOffset;
    }
    return offset == entries.size();
  }

  /** Returns the snapshots in {@code entries} whose release has none in {@code excluded}. */
  public static List<Snapshot.Builder> decodeEntries(ByteString entries, ByteString excluded) {
    List<Snapshot.Builder> snapshots = new ArrayList<>();
    for (int offset = 0; offset < entries.size(); offset = getEndOffset(entries, offset)) {
      ByteString release = entries.substring(offset, offset + RELEASE_BYTES);
      if (!containsRelease(excluded, release)) {
        snapshots.add(decodeEntry(entries, offset));
      }
    }
    return snapshots;
  }

  public static @Nullable Snapshot findSnapshot(
      ByteString entries, StreamHead head, ByteString release) {
    int offset = findOffset(entries, release);
    return offset < 0
        ? null
        : decodeEntry(entries, offset)
            .setStreamId(head.getStreamId())
            .setPosition(head.getNextPosition() - 1)
            .setDigest(head.getDigest())
            .build();
  }

  public static boolean containsRelease(ByteString entries, ByteString release) {
    return findOffset(entries, release) >= 0;
  }

  private static Snapshot.Builder decodeEntry(ByteString entries, int offset) {
    int checksumOffset = offset + RELEASE_BYTES;
    return Snapshot.newBuilder()
        .setRelease(entries.substring(offset, checksumOffset))
        .setChecksum(
            readShort(entries, checksumOffset) << Short.SIZE
                | readShort(entries, checksumOffset + Short.BYTES))
        .setState(entries.substring(offset + HEADER_BYTES, getEndOffset(entries, offset)));
  }

  private static int findOffset(ByteString entries, ByteString release) {
    for (int offset = 0; offset < entries.size(); offset = getEndOffset(entries, offset)) {
      if (release.equals(entries.substring(offset, offset + RELEASE_BYTES))) {
        return offset;
      }
    }
    return -1;
  }

  private static int getEndOffset(ByteString entries, int offset) {
    int stateOffset = offset + HEADER_BYTES;
    return stateOffset + readShort(entries, stateOffset - Short.BYTES);
  }

  private static int readShort(ByteString entries, int offset) {
    return (entries.byteAt(offset) & 0xff) << Byte.SIZE | (entries.byteAt(offset + 1) & 0xff);
  }
}
