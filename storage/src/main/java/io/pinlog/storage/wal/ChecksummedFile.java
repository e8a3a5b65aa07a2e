package io.pinlog.storage.wal;

import io.pinlog.core.replica.CorruptDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A small file that is replaced atomically: a CRC32C, then a format version and the content. */
public final class ChecksummedFile {
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  private final LogDirectory directory;
  private final String name;
  private final int formatVersion;

  public ChecksummedFile(LogDirectory directory, String name, int formatVersion) {
    this.directory = directory;
    this.name = name;
    this.formatVersion = formatVersion;
  }

  /** Returns null if the file is absent. Throws {@link CorruptDataException} if it is corrupt. */
  public byte @Nullable [] loadContent() {
    return loadContent(/* uncached= */ false);
  }

  /** If {@code uncached}, it reads from the disk even if the page cache has the file. */
  public byte @Nullable [] loadContent(boolean uncached) {
    try {
      if (!directory.listFiles().contains(name)) {
        return null;
      }
      try (LogFile file = uncached ? directory.openUncachedFile(name) : directory.openFile(name)) {
        ByteBuffer buffer = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
        file.readBytes(buffer, 0);
        return decodeContent(buffer.array(), formatVersion, toString());
      }
    } catch (UnreadableSectorException e) {
      throw new CorruptDataException("Cannot read " + this + ": " + e.getMessage(), e);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + this + ": " + e.getMessage(), e);
    }
  }

  /** The content is durable when this method returns. */
  public void saveContent(byte[] content) {
    ByteBuffer buffer = ByteBuffer.wrap(encodeContent(content, formatVersion));
    String temporaryName = name + ".tmp";
    try {
      if (directory.listFiles().contains(temporaryName)) {
        directory.deleteFile(temporaryName);
      }
      try (LogFile file = directory.openFile(temporaryName)) {
        file.writeBytes(buffer, 0);
        file.syncData();
      }
      directory.renameFile(temporaryName, name);
      directory.syncDirectory();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + this + ": " + e.getMessage(), e);
    }
  }

  @Override
  public String toString() {
    return directory + "/" + name;
  }

  /**
   * Returns the unverified format version in a file's {@code bytes}, or 0 if they are too short.
   */
  public static int decodeVersion(byte[] bytes) {
    return bytes.length < HEADER_BYTES ? 0 : ByteBuffer.wrap(bytes).getInt(Integer.BYTES);
  }

  /** Returns the bytes of a file that holds {@code content}. */
  public static byte[] encodeContent(byte[] content, int formatVersion) {
    byte[] bytes = new byte[HEADER_BYTES + content.length];
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    buffer.putInt(Integer.BYTES, formatVersion).put(HEADER_BYTES, content);
    buffer.putInt(0, computeChecksum(bytes));
    return bytes;
  }

  /** Returns the content of a file's {@code bytes}. {@code source} names it in an error. */
  public static byte[] decodeContent(byte[] bytes, int formatVersion, String source)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (bytes.length < HEADER_BYTES || buffer.getInt() != computeChecksum(bytes)) {
      throw new CorruptDataException("Checksum mismatch in " + source);
    }
    int version = buffer.getInt();
    if (version != formatVersion) {
      throw new IOException(
          "unsupported format: expected version %d, found %d".formatted(formatVersion, version));
    }
    return Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length);
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, Integer.BYTES, bytes.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
