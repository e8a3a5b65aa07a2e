package io.pinlog.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Advice about one file to the page cache of Linux. No call may overlap or follow {@link #close}.
 */
public final class PageCache implements AutoCloseable {
  /** O_RDONLY and O_CLOEXEC. */
  private static final int OPEN_FLAGS = 0x80000;

  private static final int POSIX_FADV_WILLNEED = 3;
  private static final int POSIX_FADV_DONTNEED = 4;
  private static final MethodHandle OPEN =
      findFunction("open", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT));
  private static final MethodHandle CLOSE =
      findFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));
  private static final MethodHandle FADVISE =
      findFunction(
          "posix_fadvise",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private final Path file;

  /** -1 if the file could not be opened. */
  private final int descriptor;

  /** Opens {@code file}. Advice about a missing file has no effect. */
  public PageCache(Path file) {
    this.file = file;
    try (Arena arena = Arena.ofConfined()) {
      descriptor = (int) OPEN.invokeExact(arena.allocateFrom(file.toString()), OPEN_FLAGS);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call open on " + file, e);
    }
  }

  /** Starts reading a range, without waiting for it. An error is left to the read. */
  public void prefetchBytes(long offset, long length) {
    giveAdvice(offset, length, POSIX_FADV_WILLNEED);
  }

  /** Drops the file's pages, except dirty and mapped ones. A missing file is no error. */
  public static void evictFile(Path file) {
    try (PageCache pages = new PageCache(file)) {
      int errorNumber = pages.giveAdvice(0, 0, POSIX_FADV_DONTNEED);
      if (errorNumber != 0 && Files.exists(file)) {
        throw new IllegalStateException(
            "posix_fadvise on " + file + " returned error " + errorNumber);
      }
    }
  }

  @Override
  public void close() {
    try {
      CLOSE.invokeExact(descriptor);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call close on " + file, e);
    }
  }

  private int giveAdvice(long offset, long length, int advice) {
    try {
      return (int) FADVISE.invokeExact(descriptor, offset, length, advice);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call posix_fadvise on " + file, e);
    }
  }

  @SuppressWarnings("restricted") // The JDK has no other interface to posix_fadvise.
  private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
