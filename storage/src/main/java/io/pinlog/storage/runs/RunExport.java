package io.pinlog.storage.runs;

import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.StateExport;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunInfo;
import io.pinlog.storage.runs.memtable.Memtable;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends a state as its run files, which are verified but not decoded. The runs of the frozen
 * memtables come last, so their flushes have usually ended by then. From feature level 4, receivers
 * ask for an {@link IncrementalExport} instead.
 */
final class RunExport implements StateExport {
  static final byte FORMAT_VERSION = 1;

  /** A {@link RunInfo}, and the next bytes of that run. */
  static final byte RUN_CHUNK = 1;

  /** The hash seed, the slots and the run count. */
  static final byte END_CHUNK = 2;

  private static final int CHUNK_BLOCK_COUNT = 240;
  private static final int END_CHUNK_BYTES = 2 + Long.BYTES + 2 * Integer.BYTES;

  private final RunStore store;
  private final Commit commit;
  private final Deque<RunFile> runs;
  private final Deque<Layout.Frozen> frozen;
  private ByteBuffer unsent = ByteBuffer.allocate(0);
  private long sentBytes;
  private int sentRunCount;
  private @Nullable IncrementalExport incremental;
  private boolean finished;
  private boolean closed;

  /** Takes the reference to the layout of {@code commit}, whose active memtable is empty. */
  RunExport(RunStore store, Commit commit) {
    this.store = store;
    this.commit = commit;
    store.addOpenTransfers(1);
    runs = new ArrayDeque<>(commit.layout().runs.all);
    frozen = new ArrayDeque<>(commit.layout().frozen);
  }

  @Override
  public void resumeFrom(byte[] resumePoint) {
    // The view shares the reference of this export.
    incremental = new IncrementalExport(new RunView(store, commit), resumePoint, getChunkBytes());
  }

  @Override
  public byte @Nullable [] readChunk() {
    if (incremental != null) {
      return incremental.readChunk();
    } else if (finished) {
      return null;
    }
    while (runs.isEmpty() && !frozen.isEmpty()) {
      runs.addAll(awaitRuns(frozen.getFirst().content().memtable()));
      frozen.removeFirst();
    }
    if (!runs.isEmpty()) {
      return readRunChunk(runs.getFirst());
    }
    finished = true;
    ByteBuffer chunk = ByteBuffer.allocate(END_CHUNK_BYTES).put(FORMAT_VERSION).put(END_CHUNK);
    RunInfo.encodeSlots(commit.slots(), chunk.putLong(commit.layout().hashSeed));
    return chunk.putInt(sentRunCount).array();
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      store.addOpenTransfers(-1);
      commit.layout().references.release();
    }
  }

  private int getChunkBytes() {
    return CHUNK_BLOCK_COUNT * store.files.environment.options.blockBytes();
  }

  private List<RunFile> awaitRuns(Memtable memtable) {
    while (true) {
      List<RunFile> flushed = memtable.flushedRuns;
      if (flushed != null) {
        return flushed;
      }
      if (!store.flusher.flushOldest() && memtable.flushedRuns == null) {
        store.state.checkUsable();
        throw new CorruptDataException("The state was replaced during its export");
      }
    }
  }

  private byte[] readRunChunk(RunFile run) {
    int maxBytes = getChunkBytes();
    if (!unsent.hasRemaining()) {
      unsent = run.readVerifiedFrames(sentBytes, maxBytes);
    }
    int length = Math.min(unsent.remaining(), maxBytes);
    ByteBuffer chunk =
        ByteBuffer.allocate(2 + RunInfo.ENCODED_BYTES + length).put(FORMAT_VERSION).put(RUN_CHUNK);
    run.info.encodeInfo(chunk);
    unsent.get(chunk.array(), chunk.position(), length);
    sentBytes += length;
    if (sentBytes == run.info.sizeBytes()) {
      runs.removeFirst();
      sentBytes = 0;
      sentRunCount++;
    }
    return chunk.array();
  }
}
