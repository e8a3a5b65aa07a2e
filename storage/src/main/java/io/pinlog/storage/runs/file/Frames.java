package io.pinlog.storage.runs.file;

import io.pinlog.core.replica.CorruptDataException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * A run file is a sequence of frames: a checksum, the stored length, the uncompressed length (0 if
 * not compressed), and the content. The checksum depends on the run and on the frame's offset.
 */
public final class Frames {
  public static final int HEADER_BYTES = 3 * Integer.BYTES;
  public static final LZ4Factory LZ4 = LZ4Factory.safeInstance();

  private static final int LENGTH_OFFSET = Integer.BYTES;
  private static final int RAW_LENGTH_OFFSET = 2 * Integer.BYTES;
  private static final int MAX_CONTENT_BYTES = 1 << 30;
  private static final int MAX_LZ4_RATIO = 255;

  /** The verified and uncompressed content of a frame. */
  static final class Content {
    final byte[] bytes;
    final int offset;
    final int length;

    Content(byte[] bytes, int offset, int length) {
      this.bytes = bytes;
      this.offset = offset;
      this.length = length;
    }
  }

  private Frames() {}

  /** Fills in the header of a frame at the start of {@code frame}. */
  public static void writeHeader(
      byte[] frame, int frameBytes, int rawLength, int salt, long fileOffset) {
    Bytes.putInt(frame, LENGTH_OFFSET, frameBytes - HEADER_BYTES);
    Bytes.putInt(frame, RAW_LENGTH_OFFSET, rawLength);
    Bytes.putInt(frame, 0, computeChecksum(frame, 0, frameBytes, salt, fileOffset));
  }

  /** Returns the size that an unverified header claims for its frame. */
  public static int getFrameBytes(byte[] bytes, int start) {
    return bytes.length - start < HEADER_BYTES
        ? HEADER_BYTES
        : HEADER_BYTES
            + Math.clamp(Bytes.getInt(bytes, start + LENGTH_OFFSET), 0, MAX_CONTENT_BYTES);
  }

  /**
   * Verifies the frame at {@code start}, and returns its size.
   *
   * @param source names the file in an error message
   */
  public static int verifyFrame(byte[] bytes, int start, int salt, long fileOffset, Object source) {
    int frameBytes = getFrameBytes(bytes, start);
    if (frameBytes > bytes.length - start
        || Bytes.getInt(bytes, start)
            != computeChecksum(bytes, start, frameBytes, salt, fileOffset)) {
      throw new CorruptDataException(
          "Checksum mismatch in %s at byte %d".formatted(source, fileOffset));
    }
    return frameBytes;
  }

  /** Returns a frame that belongs to no file, compressed if that makes it smaller. */
  public static byte[] encodeFrame(byte[] content, int length) {
    byte[] frame = new byte[HEADER_BYTES + LZ4.fastCompressor().maxCompressedLength(length)];
    int storedLength = LZ4.fastCompressor().compress(content, 0, length, frame, HEADER_BYTES);
    if (storedLength >= length) {
      System.arraycopy(content, 0, frame, HEADER_BYTES, length);
    }
    int frameBytes = HEADER_BYTES + Math.min(storedLength, length);
    writeHeader(frame, frameBytes, storedLength < length ? length : 0, 0, 0);
    return Arrays.copyOf(frame, frameBytes);
  }

  /** Returns the verified content of a frame from {@link #encodeFrame}. */
  public static ByteBuffer decodeFrame(byte[] bytes, int start, Object source) {
    Content content = decodeFrame(bytes, start, 0, 0, source);
    return ByteBuffer.wrap(content.bytes, content.offset, content.length);
  }

  static Content decodeFrame(byte[] bytes, int start, int salt, long fileOffset, Object source) {
    int length = verifyFrame(bytes, start, salt, fileOffset, source) - HEADER_BYTES;
    int rawLength = Bytes.getInt(bytes, start + RAW_LENGTH_OFFSET);
    if (rawLength == 0) {
      return new Content(bytes, start + HEADER_BYTES, length);
    }
    byte[] raw =
        new byte
            [Math.clamp(Math.min(rawLength, (long) MAX_LZ4_RATIO * length), 0, MAX_CONTENT_BYTES)];
    try {
      int foundLength =
          LZ4.safeDecompressor().decompress(bytes, start + HEADER_BYTES, length, raw, 0);
      if (foundLength != rawLength) {
        throw new LZ4Exception("Expected %d bytes, found %d".formatted(rawLength, foundLength));
      }
      return new Content(raw, 0, rawLength);
    } catch (LZ4Exception | IndexOutOfBoundsException e) {
      throw new CorruptDataException(
          "Malformed LZ4 data in %s at byte %d".formatted(source, fileOffset), e);
    }
  }

  private static int computeChecksum(
      byte[] bytes, int start, int frameBytes, int salt, long fileOffset) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, start + LENGTH_OFFSET, frameBytes - LENGTH_OFFSET);
    return (int) checksum.getValue() ^ salt ^ (int) fileOffset;
  }
}
