package io.pinlog.importer.feed;

import com.google.protobuf.UnsafeByteOperations;
import io.pinlog.api.Hashes;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Stores byte arrays in the reusable pages of a temporary file. Not thread-safe. */
public final class PageFile implements AutoCloseable {
  private static final int PAGE_BYTES = 8 << 10;

  public record Extent(List<Integer> pages, int length, int checksum) {}

  private final FileChannel channel;
  private final BitSet usedPages = new BitSet();
  private int lowestFreePage;
  private long usedBytes;

  /** On Unix the file is unlinked at once, so a killed process leaves nothing behind. */
  public PageFile(Path directory) throws IOException {
    this.channel =
        FileChannel.open(
            Files.createTempFile(Files.createDirectories(directory), "pinlog-spool-", ""),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  long getUsedBytes() {
    return usedBytes;
  }

  public Extent writeBytes(byte[] bytes) throws IOException {
    List<Integer> pages = new ArrayList<>();
    for (int start = 0; start < bytes.length; start += PAGE_BYTES) {
      int page = usedPages.nextClearBit(lowestFreePage);
      lowestFreePage = page + 1;
      usedPages.set(page);
      usedBytes += PAGE_BYTES;
      pages.add(page);
      ByteBuffer buffer = slicePage(bytes, start);
      while (buffer.hasRemaining()) {
        channel.write(buffer, (long) page * PAGE_BYTES + buffer.position());
      }
    }
    return new Extent(
        pages, bytes.length, Hashes.computeCrc32c(UnsafeByteOperations.unsafeWrap(bytes)));
  }

  public byte[] readBytes(Extent extent) throws IOException {
    byte[] bytes = new byte[extent.length()];
    for (int index = 0; index < extent.pages().size(); index++) {
      ByteBuffer buffer = slicePage(bytes, index * PAGE_BYTES);
      while (buffer.hasRemaining()) {
        if (channel.read(buffer, (long) extent.pages().get(index) * PAGE_BYTES + buffer.position())
            < 0) {
          throw new EOFException("The spool file ends before page " + extent.pages().get(index));
        }
      }
    }
    if (Hashes.computeCrc32c(UnsafeByteOperations.unsafeWrap(bytes)) != extent.checksum()) {
      throw new IOException("The spool pages " + extent.pages() + " fail their checksum");
    }
    return bytes;
  }

  void freeExtent(Extent extent) {
    extent.pages().forEach(usedPages::clear);
    lowestFreePage = Math.min(lowestFreePage, extent.pages().getFirst());
    usedBytes -= (long) extent.pages().size() * PAGE_BYTES;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static ByteBuffer slicePage(byte[] bytes, int start) {
    return ByteBuffer.wrap(bytes, start, Math.min(PAGE_BYTES, bytes.length - start)).slice();
  }
}
