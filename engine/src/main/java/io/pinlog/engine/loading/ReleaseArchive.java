package io.pinlog.engine.loading;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of a release JAR and of the JARs under its {@code lib/}, in class path order. They are
 * held in memory, so loading a class late cannot fail on I/O. Immutable.
 */
public final class ReleaseArchive {
  /** Equal libraries are held once. Each holds its key strongly, which keeps its entry here. */
  private static final Map<ByteString, WeakReference<CompressedJar>> LIBRARIES =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final List<CompressedJar> jars = new ArrayList<>();
  private final Map<String, CompressedJar> libraries = new TreeMap<>();
  private final Set<String> componentCandidates = new TreeSet<>();
  private long allocatedBytes;
  private long offHeapBytes;

  private ReleaseArchive(byte[] bytes, JarIndex index) {
    CompressedJar.SizeCounter totalSize = new CompressedJar.SizeCounter();
    for (JarIndex.Entry entry : index.getEntries()) {
      if (entry.kind() == JarIndex.Kind.LIBRARY) {
        totalSize.addJar(
            libraries.computeIfAbsent(
                entry.name(),
                name ->
                    loadLibrary(
                        CompressedJar.inflateFile(ByteBuffer.wrap(bytes), entry.location()))));
      } else if (entry.kind() == JarIndex.Kind.COMPONENT) {
        componentCandidates.add(entry.name());
      }
    }
    CompressedJar main = new CompressedJar(bytes, index);
    totalSize.addJar(main);
    allocatedBytes += main.getCompressedBytes();
    offHeapBytes += main.getOffHeapBytes();
    jars.add(main);
    jars.addAll(libraries.values());
  }

  public static ReleaseArchive parseJar(byte[] bytes) {
    return parseJar(bytes, JarIndex.scanRelease(bytes));
  }

  /** {@code index} must be that of {@code bytes}. */
  public static ReleaseArchive parseJar(byte[] bytes, JarIndex index) {
    return new ReleaseArchive(bytes, index);
  }

  private CompressedJar loadLibrary(byte[] bytes) {
    ByteString hash = Hashes.computeSha256(bytes);
    WeakReference<CompressedJar> reference = LIBRARIES.get(hash);
    CompressedJar library = reference == null ? null : reference.get();
    if (library == null) {
      library = new CompressedJar(bytes, JarIndex.scanLibrary(hash, bytes));
      allocatedBytes += library.getCompressedBytes();
      offHeapBytes += library.getOffHeapBytes();
      // An existing entry would keep its old key, which nothing holds any more.
      LIBRARIES.remove(hash);
      LIBRARIES.put(hash, new WeakReference<>(library));
    }
    return library;
  }

  public ByteString getHash() {
    return jars.get(0).getHash();
  }

  /** Returns the SHA-256 over the content hashes of the nested libraries. */
  public ByteString computeLibraryHash() {
    return Hashes.computeSha256(
        ByteString.copyFrom(jars.stream().skip(1).map(CompressedJar::getContentHash).toList())
            .toByteArray());
  }

  /** Returns the content hash of each nested library, by its name under {@code lib/}. */
  public Map<String, ByteString> computeLibraryHashes() {
    Map<String, ByteString> hashes = new TreeMap<>();
    libraries.forEach(
        (name, library) -> hashes.put(name.substring("lib/".length()), library.getContentHash()));
    return hashes;
  }

  /** Returns the memory that the files use, without the libraries that were already loaded. */
  public long getAllocatedBytes() {
    return allocatedBytes;
  }

  /** Returns the part of {@link #getAllocatedBytes} that is not on the heap. */
  public long getOffHeapBytes() {
    return offHeapBytes;
  }

  /** Returns the first file with this name, or null. The caller must not modify it. */
  public byte @Nullable [] readEntry(String name) {
    return readEntries(name).findFirst().orElse(null);
  }

  public long countEntries(String name) {
    return jars.stream().filter(jar -> jar.getFileNames().contains(name)).count();
  }

  public Stream<byte[]> readEntries(String name) {
    return jars.stream().flatMap(jar -> Stream.ofNullable(jar.readFile(name)));
  }

  /** Returns the sorted names of all files, including those inside libraries. */
  public Set<String> listEntries() {
    Set<String> names = new TreeSet<>();
    jars.forEach(jar -> names.addAll(jar.getFileNames()));
    return names;
  }

  public boolean containsEntryOutsideLibraries(String name) {
    return jars.get(0).getFileNames().contains(name);
  }

  /** Returns the sorted names of the class files that are components, or are malformed. */
  Set<String> getComponentCandidates() {
    return Collections.unmodifiableSet(componentCandidates);
  }
}
