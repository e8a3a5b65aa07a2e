package io.pinlog.storage.wal;

import static java.util.Objects.requireNonNull;

import io.pinlog.storage.runs.directory.RunDirectory;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * An in-memory directory that can fail at any one operation. A power loss keeps a random subset of
 * the unsynced sectors and of the unsynced directory changes.
 */
public final class PowerLossDirectory implements RunDirectory {
  private static final int SECTOR_BYTES = 64;

  /** The count of modifying operations that succeed before exactly one fails. */
  public int operationsUntilFailure = -1;

  public long usableBytes = Long.MAX_VALUE;

  public int uncachedFileCount;

  int dataSyncCount;

  private final List<Consumer<Map<String, MemoryFile>>> unsyncedChanges = new ArrayList<>();
  private Map<String, MemoryFile> files = new TreeMap<>();
  private Map<String, MemoryFile> durableFiles = new TreeMap<>();

  public void losePower(RandomGenerator random) {
    unsyncedChanges.stream()
        .filter(_ -> random.nextBoolean())
        .forEach(change -> change.accept(durableFiles));
    unsyncedChanges.clear();
    files = new TreeMap<>(durableFiles);
    files.values().forEach(file -> file.losePower(random));
  }

  /** Makes every read of the sector at {@code offset} fail, or none if that is negative. */
  public void setUnreadableOffset(String name, long offset) {
    requireNonNull(files.get(name)).unreadableSector = Math.floorDiv(offset, SECTOR_BYTES);
  }

  /** Makes ordinary reads of the file succeed, until it is opened without the cache. */
  public void cacheFile(String name) {
    requireNonNull(files.get(name)).cached = true;
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public LogFile openFile(String name) throws IOException {
    if (!files.containsKey(name)) {
      MemoryFile file = new MemoryFile();
      changeDirectory(entries -> entries.put(name, file));
    }
    return files.get(name);
  }

  @Override
  public LogFile openReadOnlyFile(String name) {
    return requireNonNull(files.get(name));
  }

  @Override
  public void linkFile(RunDirectory source, String sourceName, String name) throws IOException {
    MemoryFile file = (MemoryFile) source.openReadOnlyFile(sourceName);
    changeDirectory(entries -> entries.put(name, file));
  }

  @Override
  public long getUsableBytes() {
    return usableBytes;
  }

  /** Makes the tests of the store reach its prefetching. */
  @Override
  public boolean isDiskBound() {
    return true;
  }

  @Override
  public void deleteDirectory() {}

  @Override
  public LogFile openUncachedFile(String name) throws IOException {
    uncachedFileCount++;
    MemoryFile file = (MemoryFile) openFile(name);
    file.cached = false;
    return file;
  }

  @Override
  public void renameFile(String name, String newName) throws IOException {
    MemoryFile file = files.get(name);
    changeDirectory(
        entries -> {
          entries.values().remove(file);
          entries.put(newName, file);
        });
  }

  @Override
  public void deleteFile(String name) throws IOException {
    changeDirectory(entries -> entries.remove(name));
  }

  @Override
  public void syncDirectory() throws IOException {
    countOperation();
    durableFiles = new TreeMap<>(files);
    unsyncedChanges.clear();
  }

  private void changeDirectory(Consumer<Map<String, MemoryFile>> change) throws IOException {
    countOperation();
    change.accept(files);
    unsyncedChanges.add(change);
  }

  private void countOperation() throws IOException {
    if (operationsUntilFailure-- == 0) {
      throw new IOException("Injected failure");
    }
  }

  private final class MemoryFile implements LogFile {
    private byte[] content = new byte[0];
    private byte[] durableContent = new byte[0];
    private long unreadableSector = -1;
    private boolean cached;

    void losePower(RandomGenerator random) {
      byte[] result =
          Arrays.copyOf(durableContent, random.nextInt(durableContent.length, content.length + 1));
      for (int offset = 0; offset < result.length; offset += SECTOR_BYTES) {
        if (random.nextInt(4) != 0) {
          System.arraycopy(
              content, offset, result, offset, Math.min(SECTOR_BYTES, result.length - offset));
        }
      }
      content = result;
      durableContent = result.clone();
    }

    @Override
    public long getSize() {
      return content.length;
    }

    @Override
    public int getBlockBytes() {
      return 2 * SECTOR_BYTES;
    }

    @Override
    public void readBytes(ByteBuffer target, long offset) throws IOException {
      readContent(target, offset, cached);
    }

    @Override
    public void readUncachedBytes(ByteBuffer target, long offset) throws IOException {
      readContent(target, offset, false);
    }

    private void readContent(ByteBuffer target, long offset, boolean fromCache) throws IOException {
      if (!fromCache
          && unreadableSector >= offset / SECTOR_BYTES
          && unreadableSector * SECTOR_BYTES < offset + target.remaining()) {
        throw UnreadableSectorException.classifyError(new IOException("Input/output error"));
      }
      target.put(
          content, (int) offset, Math.min(target.remaining(), content.length - (int) offset));
    }

    @Override
    public void writeBytes(ByteBuffer source, long offset) throws IOException {
      countOperation();
      content = Arrays.copyOf(content, Math.max(content.length, (int) offset + source.remaining()));
      source.get(content, (int) offset, source.remaining());
    }

    @Override
    public void syncData() throws IOException {
      countOperation();
      dataSyncCount++;
      durableContent = content.clone();
    }

    @Override
    public void close() {}
  }
}
