package io.pinlog.simulator.kernel;

import static java.util.Objects.requireNonNull;

import io.pinlog.simulator.kernel.Coverage.Path;
import io.pinlog.storage.runs.directory.RunDirectory;
import io.pinlog.storage.wal.LogFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A directory with a page cache: unsynced writes and names may not survive a power failure. */
public final class SimulatedDirectory implements RunDirectory {
  /** An I/O error that the simulation caused. */
  public static final class InjectedException extends IOException {
    InjectedException(String message) {
      super(message);
    }
  }

  /** Far smaller than a real sector, so that even a short record can be torn. */
  private static final int SECTOR_BYTES = 32;

  /** This many more writes, syncs and name changes succeed; all later ones fail. */
  public long remainingOperations = Long.MAX_VALUE;

  public boolean syncFailing;
  public boolean full;

  private NavigableMap<String, SimulatedFile> files = new TreeMap<>();

  /** The durable names, followed by the names after each unsynced change. */
  private final List<NavigableMap<String, SimulatedFile>> nameHistory = new ArrayList<>();

  /** The directory whose injected failures apply to this one. */
  private SimulatedDirectory device = this;

  public SimulatedDirectory() {
    makeNamesDurable();
  }

  /** Puts this directory on the disk of {@code other}, and returns it. */
  public SimulatedDirectory shareDevice(SimulatedDirectory other) {
    device = other;
    return this;
  }

  /** Returns a durable copy of the current content. */
  public SimulatedDirectory copyDirectory() {
    SimulatedDirectory copy = new SimulatedDirectory();
    files.forEach((name, file) -> copy.files.put(name, copy.new SimulatedFile(file.content)));
    copy.makeNamesDurable();
    return copy;
  }

  /** Keeps a random prefix of the unsynced name changes and a random subset of dirty sectors. */
  public void losePower(Scheduler scheduler, Coverage coverage) {
    files = scheduler.drawElement(nameHistory);
    makeNamesDurable();
    files.values().forEach(file -> file.losePower(scheduler, coverage));
  }

  /** Flips a bit in a byte that is not zero, because preallocated space is zero-filled. */
  public void flipBit(Scheduler scheduler) {
    if (files.isEmpty()) {
      return;
    }
    SimulatedFile file = scheduler.drawElement(List.copyOf(files.values()));
    int[] offsets =
        IntStream.range(0, file.durableContent.length)
            .filter(offset -> file.durableContent[offset] != 0)
            .toArray();
    if (offsets.length > 0) {
      int offset = offsets[scheduler.random.nextInt(offsets.length)];
      byte mask = (byte) (1 << scheduler.random.nextInt(Byte.SIZE));
      file.content[offset] ^= mask;
      file.durableContent[offset] ^= mask;
    }
  }

  @Override
  public List<String> listFiles() {
    return List.copyOf(files.keySet());
  }

  @Override
  public LogFile openFile(String name) throws IOException {
    if (!files.containsKey(name)) {
      changeNames(() -> files.put(name, new SimulatedFile(new byte[0])));
    }
    return requireNonNull(files.get(name));
  }

  @Override
  public LogFile openReadOnlyFile(String name) {
    return requireNonNull(files.get(name));
  }

  @Override
  public void linkFile(RunDirectory source, String sourceName, String name) throws IOException {
    changeNames(
        () ->
            files.put(
                name, (SimulatedFile) ((SimulatedDirectory) source).openReadOnlyFile(sourceName)));
  }

  @Override
  public long getUsableBytes() {
    return device.full ? 0 : Long.MAX_VALUE;
  }

  @Override
  public void deleteDirectory() {}

  @Override
  public void renameFile(String name, String newName) throws IOException {
    changeNames(() -> files.put(newName, requireNonNull(files.remove(name))));
  }

  @Override
  public void deleteFile(String name) throws IOException {
    changeNames(() -> files.remove(name));
  }

  @Override
  public void syncDirectory() throws IOException {
    beginOperation(device.syncFailing, "fsync failed");
    makeNamesDurable();
  }

  /** Error messages in a trace name the directory, and must be the same in every run. */
  @Override
  public String toString() {
    return "simulated";
  }

  private void changeNames(Runnable change) throws IOException {
    beginOperation(false, "");
    change.run();
    nameHistory.add(new TreeMap<>(files));
  }

  private void makeNamesDurable() {
    nameHistory.clear();
    nameHistory.add(new TreeMap<>(files));
  }

  private void beginOperation(boolean failing, String reason) throws IOException {
    if (device.remainingOperations-- <= 0) {
      throw new InjectedException("the process has ended");
    }
    if (failing) {
      throw new InjectedException(reason);
    }
  }

  private final class SimulatedFile implements LogFile {
    private byte[] content;
    private byte[] durableContent;
    private int dirtyStart = Integer.MAX_VALUE;
    private int dirtyEnd;

    SimulatedFile(byte[] initialContent) {
      content = initialContent.clone();
      durableContent = initialContent.clone();
    }

    @Override
    public long getSize() {
      return content.length;
    }

    /** As with O_DIRECT, the log rewrites the block that holds its last synced records. */
    @Override
    public int getBlockBytes() {
      return 2 * SECTOR_BYTES;
    }

    @Override
    public void readBytes(ByteBuffer target, long offset) {
      if (offset < content.length) {
        target.put(
            content, (int) offset, Math.min(target.remaining(), content.length - (int) offset));
      }
    }

    @Override
    public void writeBytes(ByteBuffer source, long offset) throws IOException {
      int end = (int) offset + source.remaining();
      beginOperation(device.full && end > content.length, "no space left on device");
      content = extendArray(content, end);
      source.get(content, (int) offset, source.remaining());
      dirtyStart = Math.min(dirtyStart, (int) offset);
      dirtyEnd = Math.max(dirtyEnd, end);
    }

    @Override
    public void syncData() throws IOException {
      beginOperation(device.syncFailing, "fsync failed");
      if (dirtyStart < dirtyEnd) {
        persistRange(dirtyStart, dirtyEnd);
      }
      markClean();
    }

    @Override
    public void close() {}

    void losePower(Scheduler scheduler, Coverage coverage) {
      double survivalProbability = scheduler.drawElement(List.of(0.0, 0.5, 0.9));
      boolean anySurvived = false;
      for (int start = dirtyStart; start < dirtyEnd; start += SECTOR_BYTES) {
        if (scheduler.drawBoolean(survivalProbability)) {
          anySurvived = true;
          persistRange(start, Math.min(start + SECTOR_BYTES, dirtyEnd));
        }
      }
      if (!Arrays.equals(content, durableContent)) {
        coverage.incrementCount(anySurvived ? Path.UNSYNCED_WRITE_TORN : Path.UNSYNCED_WRITE_LOST);
        content = durableContent.clone();
      }
      markClean();
    }

    private void persistRange(int start, int end) {
      durableContent = extendArray(durableContent, end);
      System.arraycopy(content, start, durableContent, start, end - start);
    }

    private void markClean() {
      dirtyStart = Integer.MAX_VALUE;
      dirtyEnd = 0;
    }

    private static byte[] extendArray(byte[] bytes, int minLength) {
      return bytes.length < minLength ? Arrays.copyOf(bytes, minLength) : bytes;
    }
  }
}
