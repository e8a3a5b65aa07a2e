package io.pinlog.storage.wal;

import com.google.common.math.IntMath;
import io.pinlog.api.DurableFiles;
import io.pinlog.storage.DiskSpace;
import java.io.IOException;
import java.io.SyncFailedException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * A file of a {@link DiskDirectory}. With O_DIRECT, {@code channel} transfers only whole blocks.
 */
record DiskFile(
    Path directory, FileChannel channel, int blockBytes, Consumer<Throwable> syncFailureHandler)
    implements LogFile {
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

  /** Given a heap buffer, the JDK would allocate an aligned one for most O_DIRECT transfers. */
  private static final ThreadLocal<ByteBuffer> TRANSFER_BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocate(0));

  @Override
  public long getSize() throws IOException {
    return channel.size();
  }

  @Override
  public int getBlockBytes() {
    return blockBytes;
  }

  @Override
  public void readBytes(ByteBuffer target, long offset) throws IOException {
    long baseOffset = offset - target.position();
    while (target.hasRemaining()) {
      long nextOffset = baseOffset + target.position();
      int skippedBytes = (int) (nextOffset % blockBytes);
      ByteBuffer blocks = getTransferBuffer(roundUpToBlock(skippedBytes + target.remaining()));
      int count =
          Math.min(
              readBlocks(blocks, nextOffset - skippedBytes) - skippedBytes, target.remaining());
      if (count <= 0) {
        return;
      }
      target.put(blocks.slice(skippedBytes, count));
    }
  }

  @Override
  public void writeBytes(ByteBuffer source, long offset) throws IOException {
    long baseOffset = offset - source.position();
    while (source.hasRemaining()) {
      ByteBuffer blocks = getTransferBuffer(source.remaining());
      blocks.put(0, source, source.position(), blocks.limit());
      int count =
          DiskSpace.retryWhileFull(
              directory, () -> channel.write(blocks, baseOffset + source.position()));
      source.position(source.position() + count);
    }
  }

  @Override
  public void syncData() throws IOException {
    try {
      DurableFiles.syncChannel(channel, /* withMetadata= */ false, directory);
    } catch (SyncFailedException e) {
      syncFailureHandler.accept(e);
      throw e;
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private int readBlocks(ByteBuffer blocks, long offset) throws IOException {
    try {
      return channel.read(blocks, offset);
    } catch (IOException e) {
      throw UnreadableSectorException.classifyError(e);
    }
  }

  private static ByteBuffer getTransferBuffer(int byteCount) {
    int length = Math.min(byteCount, MAX_TRANSFER_BYTES);
    if (TRANSFER_BUFFER.get().capacity() < length) {
      int alignment = DiskDirectory.DIRECT_BLOCK_BYTES;
      int capacity = Math.max(IntMath.ceilingPowerOfTwo(length), alignment);
      TRANSFER_BUFFER.set(ByteBuffer.allocateDirect(capacity + alignment).alignedSlice(alignment));
    }
    return TRANSFER_BUFFER.get().slice(0, length);
  }
}
