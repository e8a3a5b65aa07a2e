package io.pinlog.engine;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ErrorCode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The files of a release JAR and of the JARs under its {@code lib/}, in class path order. They are
 * held in memory, so loading a class late cannot fail on I/O. Immutable.
 */
public final class ReleaseArchive {
  private static final Pattern LIBRARY_NAME = Pattern.compile("lib/.+\\.jar");

  /** Releases mostly repeat their dependencies, so equal libraries are held once. */
  private static final Map<ByteString, WeakReference<Jar>> LIBRARIES =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** Holds {@code hash} strongly, which keeps its entry in {@link #LIBRARIES}. */
  private record Jar(ByteString hash, Map<String, byte[]> entries, long byteCount) {}

  private final List<Jar> jars;

  private ReleaseArchive(List<Jar> jars) {
    this.jars = jars;
  }

  static ReleaseArchive parseJar(byte[] bytes) {
    Jar main = inflateJar(Hashes.computeSha256(bytes), bytes, Protocol.MAX_RELEASE_BYTES);
    List<Jar> jars = new ArrayList<>(List.of(main));
    long remainingBytes = Protocol.MAX_RELEASE_BYTES - main.byteCount();
    for (String name : new TreeSet<>(main.entries().keySet())) {
      if (LIBRARY_NAME.matcher(name).matches()) {
        Jar library = loadLibrary(requireNonNull(main.entries().remove(name)), remainingBytes);
        remainingBytes -= library.byteCount();
        checkRemainingBytes(remainingBytes);
        jars.add(library);
      }
    }
    return new ReleaseArchive(jars);
  }

  private static Jar loadLibrary(byte[] bytes, long maxBytes) {
    ByteString hash = Hashes.computeSha256(bytes);
    WeakReference<Jar> reference = LIBRARIES.get(hash);
    Jar library = reference == null ? null : reference.get();
    if (library == null) {
      library = inflateJar(hash, bytes, maxBytes);
      LIBRARIES.put(hash, new WeakReference<>(library));
    }
    return library;
  }

  private static Jar inflateJar(ByteString hash, byte[] bytes, long maxBytes) {
    Map<String, byte[]> entries = new HashMap<>();
    long byteCount = 0;
    try (ZipInputStream input = new ZipInputStream(new ByteArrayInputStream(bytes))) {
      for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
        byte[] content = input.readNBytes(Math.toIntExact(maxBytes - byteCount + 1));
        byteCount += content.length;
        checkRemainingBytes(maxBytes - byteCount);
        if (!entry.isDirectory()) {
          entries.putIfAbsent(entry.getName(), content);
        }
      }
    } catch (IOException | IllegalArgumentException e) {
      throw new PinlogException(
          ErrorCode.RELEASE_REFUSED, "The release is not a valid JAR: " + e, e);
    }
    return new Jar(hash, entries, byteCount);
  }

  private static void checkRemainingBytes(long remainingBytes) {
    if (remainingBytes < 0) {
      throw new PinlogException(
          ErrorCode.RELEASE_REFUSED,
          "Expected a release of at most "
              + Protocol.MAX_RELEASE_BYTES
              + " uncompressed bytes, found more");
    }
  }

  ByteString getHash() {
    return jars.get(0).hash();
  }

  /** Returns the first file with this name, or null. The caller must not modify it. */
  public byte @Nullable [] readEntry(String name) {
    List<byte[]> contents = readEntries(name);
    return contents.isEmpty() ? null : contents.get(0);
  }

  List<byte[]> readEntries(String name) {
    List<byte[]> contents = new ArrayList<>();
    for (Jar jar : jars) {
      byte[] content = jar.entries().get(name);
      if (content != null) {
        contents.add(content);
      }
    }
    return contents;
  }

  /** Returns the sorted names of all files, including those inside libraries. */
  public Set<String> listEntries() {
    Set<String> names = new TreeSet<>();
    jars.forEach(jar -> names.addAll(jar.entries().keySet()));
    return names;
  }

  Set<String> listEntriesOutsideLibraries() {
    return new TreeSet<>(jars.get(0).entries().keySet());
  }
}
