package io.pinlog.engine.loading;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ErrorCode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/** The files of one JAR, verified once and kept as the JAR compressed them. Immutable. */
final class CompressedJar {
  private static final long MAX_UNCOMPRESSED_BYTES = 512 << 20;

  /**
   * The files of a JAR up to this size are kept off the heap. Only a garbage collection frees that
   * memory, so a few larger JARs could force full collections.
   */
  private static final int MAX_OFF_HEAP_BYTES = 16 << 20;

  /** A range of a JAR, or of {@link #content}. */
  static final class StoredFile {
    final int offset;
    final int length;
    final boolean deflated;

    StoredFile(int offset, int length, boolean deflated) {
      this.offset = offset;
      this.length = length;
      this.deflated = deflated;
    }
  }

  /** Sums the sizes of files, and refuses the release once they exceed a limit. */
  static final class SizeCounter {
    private long compressedBytes;
    private long uncompressedBytes;

    void addJar(CompressedJar jar) {
      addBytes(jar.size.compressedBytes, jar.size.uncompressedBytes);
    }

    long getUncompressedBytes() {
      return uncompressedBytes;
    }

    void addBytes(long compressedCount, long uncompressedCount) {
      compressedBytes += compressedCount;
      uncompressedBytes += uncompressedCount;
      checkSize(compressedBytes, Protocol.MAX_RELEASE_BYTES, "bytes with its libraries");
      checkSize(uncompressedBytes, MAX_UNCOMPRESSED_BYTES, "uncompressed bytes");
    }
  }

  private final ByteString hash;
  private final Supplier<ByteString> contentHash = Suppliers.memoize(this::computeContentHash);
  private final Map<String, StoredFile> files = new HashMap<>();
  private final SizeCounter size;
  private final ByteBuffer content;

  /** Keeps the files of {@code jar} that are no libraries. */
  CompressedJar(byte[] jar, JarIndex index) {
    hash = index.getHash();
    size = index.getSize();
    for (JarIndex.Entry entry : index.getEntries()) {
      if (entry.kind() != JarIndex.Kind.LIBRARY) {
        files.putIfAbsent(entry.name(), entry.location());
      }
    }
    content = allocateBuffer(files.values().stream().mapToInt(file -> file.length).sum());
    for (Map.Entry<String, StoredFile> entry : files.entrySet()) {
      StoredFile file = entry.getValue();
      entry.setValue(new StoredFile(content.position(), file.length, file.deflated));
      content.put(jar, file.offset, file.length);
    }
  }

  private static ByteBuffer allocateBuffer(int byteCount) {
    try {
      return byteCount <= MAX_OFF_HEAP_BYTES
          ? ByteBuffer.allocateDirect(byteCount)
          : ByteBuffer.allocate(byteCount);
    } catch (OutOfMemoryError e) {
      return ByteBuffer.allocate(byteCount);
    }
  }

  /** Returns the part of {@link #getCompressedBytes} that is not on the heap. */
  long getOffHeapBytes() {
    return content.isDirect() ? content.capacity() : 0;
  }

  ByteString getHash() {
    return hash;
  }

  /** Covers the names and contents of the files, but not their order, times or compression. */
  ByteString getContentHash() {
    return contentHash.get();
  }

  private ByteString computeContentHash() {
    MessageDigest digest = Hashes.createSha256();
    new TreeMap<>(files)
        .forEach(
            (name, file) -> {
              digest.update((name.length() + ":" + name).getBytes(StandardCharsets.UTF_8));
              digest.update(Hashes.computeSha256(inflateFile(content, file)).toByteArray());
            });
    return ByteString.copyFrom(digest.digest());
  }

  long getCompressedBytes() {
    return size.compressedBytes;
  }

  Set<String> getFileNames() {
    return Collections.unmodifiableSet(files.keySet());
  }

  byte @Nullable [] readFile(String name) {
    StoredFile file = files.get(name);
    return file == null ? null : inflateFile(content, file);
  }

  static byte[] inflateFile(ByteBuffer source, StoredFile file) {
    byte[] data = new byte[file.length];
    source.get(file.offset, data);
    if (!file.deflated) {
      return data;
    }
    Inflater inflater = new Inflater(/* nowrap= */ true);
    try (InputStream input = new InflaterInputStream(new ByteArrayInputStream(data), inflater)) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      inflater.end();
    }
  }

  static void checkSize(long byteCount, long maxBytes, String unit) {
    if (byteCount > maxBytes) {
      throw new PinlogException(
          ErrorCode.RELEASE_REFUSED,
          "Expected a release of at most " + maxBytes + " " + unit + ", found more");
    }
  }
}
