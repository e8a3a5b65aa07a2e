package io.pinlog.storage.wal;

import io.pinlog.storage.DiskSpace;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * A file of a {@link DiskDirectory}. With O_DIRECT, {@code channel} transfers only whole blocks.
 */
record DiskFile(Path directory, FileChannel channel, int blockBytes) implements LogFile {
  /**
   * The JDK copies each heap buffer into a cached, aligned, per-thread direct buffer of its size.
   */
  private static final int MAX_TRANSFER_BYTES = 1 << 20;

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
    int skippedBytes = (int) (offset % blockBytes);
    if (skippedBytes == 0 && target.remaining() % blockBytes == 0) {
      readBlocks(target, offset);
      return;
    }
    ByteBuffer blocks =
        ByteBuffer.allocate(
            Math.ceilDiv(skippedBytes + target.remaining(), blockBytes) * blockBytes);
    readBlocks(blocks, offset - skippedBytes);
    target.put(
        blocks.array(),
        skippedBytes,
        Math.clamp((long) blocks.position() - skippedBytes, 0, target.remaining()));
  }

  @Override
  public void writeBytes(ByteBuffer source, long offset) throws IOException {
    long baseOffset = offset - source.position();
    while (source.hasRemaining()) {
      int count =
          DiskSpace.retryWhileFull(
              directory,
              () -> channel.write(sliceTransfer(source), baseOffset + source.position()));
      source.position(source.position() + count);
    }
  }

  @Override
  public void syncData() throws IOException {
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void readBlocks(ByteBuffer target, long offset) throws IOException {
    long baseOffset = offset - target.position();
    while (target.hasRemaining()) {
      int count = channel.read(sliceTransfer(target), baseOffset + target.position());
      if (count < 0) {
        return;
      }
      target.position(target.position() + count);
      if (count % blockBytes != 0) {
        return; // The file ends inside this block.
      }
    }
  }

  private static ByteBuffer sliceTransfer(ByteBuffer buffer) {
    return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
  }
}
