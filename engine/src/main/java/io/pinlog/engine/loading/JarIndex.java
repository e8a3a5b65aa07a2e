package io.pinlog.engine.loading;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ErrorCode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/**
 * The locations of a JAR's files, and which of them are libraries and components. Creating it
 * inflates and verifies every file, which is most of the cost of loading a release, so a node
 * stores it (journal/restart-cost.md). Immutable.
 */
public final class JarIndex {
  /** Increase it when the encoding or the result of {@link #scanRelease} changes. */
  private static final int FORMAT_VERSION = 1;

  private static final Pattern LIBRARY_NAME = Pattern.compile("lib/.+\\.jar");

  /** The ZIP headers of an entry without its name, and about the heap that its index needs. */
  private static final int ENTRY_OVERHEAD_BYTES = 76;

  /** A smaller file is inflated only once while the JAR is read. */
  private static final int BUFFER_BYTES = 128 << 10;

  private static final List<Kind> KINDS = List.of(Kind.values());

  enum Kind {
    FILE,
    /** A class file that is a component, or is malformed. */
    COMPONENT,
    LIBRARY
  }

  /** {@code location} is a range of the JAR. */
  record Entry(String name, Kind kind, CompressedJar.StoredFile location) {}

  private static final class JarReader extends ZipInputStream {
    private final int size;

    JarReader(byte[] jar) {
      super(new ByteArrayInputStream(jar));
      size = jar.length;
    }

    /** After {@link #getNextEntry}, returns the offset of that entry's data. */
    int getOffset() throws IOException {
      return size - in.available();
    }
  }

  private final ByteString hash;
  private final List<Entry> entries = new ArrayList<>();
  private final CompressedJar.SizeCounter size = new CompressedJar.SizeCounter();

  private JarIndex(ByteString hash) {
    this.hash = hash;
  }

  /** Throws {@code RELEASE_REFUSED} if {@code jar} is invalid or too large. */
  public static JarIndex scanRelease(byte[] jar) {
    return scanJar(Hashes.computeSha256(jar), jar, /* isRelease= */ true);
  }

  /** A library has neither components nor libraries. */
  static JarIndex scanLibrary(ByteString hash, byte[] jar) {
    return scanJar(hash, jar, /* isRelease= */ false);
  }

  private static JarIndex scanJar(ByteString hash, byte[] jar, boolean isRelease) {
    JarIndex index = new JarIndex(hash);
    byte[] buffer = new byte[BUFFER_BYTES];
    try (JarReader input = new JarReader(jar)) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        String name = entry.getName();
        int offset = input.getOffset();
        // Reading to the end verifies the checksum and the sizes.
        int firstCount = input.readNBytes(buffer, 0, buffer.length);
        for (int count = firstCount; count >= 0; count = input.read(buffer)) {
          index.size.addBytes(0, count);
        }
        CompressedJar.checkSize(
            entry.getSize(), Protocol.MAX_RELEASE_BYTES, "uncompressed bytes in " + name);
        boolean deflated = entry.getMethod() == ZipEntry.DEFLATED;
        int length = Math.toIntExact(deflated ? entry.getCompressedSize() : entry.getSize());
        var location = new CompressedJar.StoredFile(offset, length, deflated);
        Supplier<byte[]> content =
            firstCount < buffer.length
                ? () -> Arrays.copyOf(buffer, firstCount)
                : () -> CompressedJar.inflateFile(ByteBuffer.wrap(jar), location);
        if (!entry.isDirectory()) {
          index.addEntry(
              new Entry(name, isRelease ? classifyFile(name, content) : Kind.FILE, location));
        }
      }
    } catch (IOException | IllegalArgumentException e) {
      throw new PinlogException(
          ErrorCode.RELEASE_REFUSED, "The release is not a valid JAR: " + e, e);
    }
    return index;
  }

  private static Kind classifyFile(String name, Supplier<byte[]> content) {
    if (LIBRARY_NAME.matcher(name).matches()) {
      return Kind.LIBRARY;
    }
    return name.endsWith(".class")
            && !name.startsWith("META-INF/")
            && ComponentClasses.isCandidate(content.get())
        ? Kind.COMPONENT
        : Kind.FILE;
  }

  private void addEntry(Entry entry) {
    if (entry.kind() != Kind.LIBRARY) {
      size.addBytes(2L * entry.name().length() + ENTRY_OVERHEAD_BYTES + entry.location().length, 0);
    }
    entries.add(entry);
  }

  /** Returns the input of {@link #decodeIndex}. {@code jar} is the JAR that was scanned. */
  public byte[] encodeIndex(byte[] jar) {
    ByteString.Output body = ByteString.newOutput();
    try {
      CodedOutputStream output = CodedOutputStream.newInstance(body);
      output.writeInt32NoTag(FORMAT_VERSION);
      output.writeBytesNoTag(hash);
      output.writeInt32NoTag(jar.length);
      output.writeFixed32NoTag(Hashes.computeCrc32c(UnsafeByteOperations.unsafeWrap(jar)));
      output.writeInt64NoTag(size.getUncompressedBytes());
      for (Entry entry : entries) {
        output.writeStringNoTag(entry.name());
        output.writeInt32NoTag(KINDS.indexOf(entry.kind()));
        output.writeInt32NoTag(entry.location().offset);
        output.writeInt32NoTag(entry.location().length);
        output.writeBoolNoTag(entry.location().deflated);
      }
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    ByteString content = body.toByteString();
    return ByteBuffer.allocate(Integer.BYTES + content.size())
        .putInt(Hashes.computeCrc32c(content))
        .put(content.asReadOnlyByteBuffer())
        .array();
  }

  /**
   * Returns empty unless {@code encoded} is intact, has this build's format, and describes {@code
   * jar} as an intact copy of the release whose SHA-256 is {@code hash}.
   */
  public static Optional<JarIndex> decodeIndex(byte[] encoded, ByteString hash, byte[] jar) {
    if (encoded.length <= Integer.BYTES) {
      return Optional.empty();
    }
    ByteString content = UnsafeByteOperations.unsafeWrap(encoded).substring(Integer.BYTES);
    CodedInputStream input = content.newCodedInput();
    try {
      if (ByteBuffer.wrap(encoded).getInt() != Hashes.computeCrc32c(content)
          || input.readInt32() != FORMAT_VERSION
          || !input.readBytes().equals(hash)
          || input.readInt32() != jar.length
          || input.readFixed32() != Hashes.computeCrc32c(UnsafeByteOperations.unsafeWrap(jar))) {
        return Optional.empty();
      }
      JarIndex index = new JarIndex(hash);
      index.size.addBytes(0, input.readInt64());
      while (!input.isAtEnd()) {
        index.addEntry(
            new Entry(
                input.readString(),
                KINDS.get(input.readInt32()),
                new CompressedJar.StoredFile(
                    input.readInt32(), input.readInt32(), input.readBool())));
      }
      return Optional.of(index);
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  ByteString getHash() {
    return hash;
  }

  /** In the order of the JAR, with duplicate names. */
  List<Entry> getEntries() {
    return entries;
  }

  /** Its compressed bytes omit the libraries. */
  CompressedJar.SizeCounter getSize() {
    return size;
  }
}
