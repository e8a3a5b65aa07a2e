package io.pinlog.benchmarks.system;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.collect.Streams;
import com.google.common.io.Files;
import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.stream.Stream;

/** Operations on all files of a directory, which a running node may delete at any time. */
public final class DataFiles {
  private static final int O_RDONLY = 0;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final MethodHandle OPEN =
      findFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle CLOSE =
      findFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));
  private static final MethodHandle FADVISE =
      findFunction(
          "posix_fadvise",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private DataFiles() {}

  public static long sumFileSizes(Path directory) {
    return listFiles(directory).mapToLong(File::length).sum();
  }

  /** Drops the files' pages from the page cache, except dirty and mapped ones. */
  public static void evictPages(Path directory) {
    listFiles(directory).forEach(DataFiles::evictFile);
  }

  private static Stream<File> listFiles(Path directory) {
    // Unlike Files.walk, this traversal tolerates concurrent deletions.
    return Streams.stream(Files.fileTraverser().breadthFirst(directory.toFile()))
        .filter(File::isFile);
  }

  private static void evictFile(File file) {
    int errorNumber;
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) OPEN.invokeExact(arena.allocateFrom(file.getPath()), O_RDONLY);
      errorNumber = (int) FADVISE.invokeExact(descriptor, 0L, 0L, POSIX_FADV_DONTNEED);
      CLOSE.invokeExact(descriptor);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call posix_fadvise on " + file, e);
    }
    if (errorNumber != 0 && file.exists()) {
      throw new IllegalStateException(
          "posix_fadvise on " + file + " returned error " + errorNumber);
    }
  }

  @SuppressWarnings("restricted") // The JDK has no other interface to posix_fadvise.
  private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
