package io.pinlog.storage.runs;

import io.pinlog.core.replica.TransferRefusedException;
import java.util.concurrent.atomic.AtomicLong;

/** The disk space that one import has been promised. A node admits no more than it has. */
final class ImportSpace {
  /** What an import leaves to the log and the flushes, beyond the quarter for its merges. */
  private static final int MIN_FREE_BLOCK_COUNT = 16 << 10;

  private final StoreFiles files;

  /** What all imports of the node may still write. */
  private final AtomicLong nodeBytes;

  private long remainingBytes;

  ImportSpace(StoreFiles files) {
    this.files = files;
    nodeBytes = files.environment.promisedImportBytes;
  }

  boolean hasOtherImports() {
    return nodeBytes.get() > remainingBytes;
  }

  /** Promises {@code expectedBytes}. If that is {@code required}, it must fit beside the others. */
  void reserveBytes(long expectedBytes, boolean required) {
    remainingBytes = expectedBytes + expectedBytes / 4;
    long promisedBytes = nodeBytes.addAndGet(remainingBytes);
    if (required) {
      requireFreeBytes(promisedBytes);
    }
  }

  /** Precedes a write. An estimate may be low, and other writers take space too. */
  void takeBytes(long sizeBytes) {
    long takenBytes = Math.min(remainingBytes, sizeBytes);
    remainingBytes -= takenBytes;
    nodeBytes.addAndGet(-takenBytes);
    requireFreeBytes(sizeBytes);
  }

  void releaseBytes() {
    nodeBytes.addAndGet(-remainingBytes);
    remainingBytes = 0;
  }

  private void requireFreeBytes(long sizeBytes) {
    long requiredBytes =
        sizeBytes + (long) MIN_FREE_BLOCK_COUNT * files.environment.options.blockBytes();
    long freeBytes = files.directory.getUsableBytes();
    if (freeBytes < requiredBytes) {
      throw new TransferRefusedException(
          "the node's state transfers need %d MiB of free space in %s, found %d MiB"
              .formatted(requiredBytes >> 20, files.directory, freeBytes >> 20));
    }
  }
}
