package io.pinlog.storage.runs;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.StreamKey;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.fuzz.FuzzTarget;
import io.pinlog.storage.runs.file.BlockCache;
import io.pinlog.storage.runs.file.Bytes;
import io.pinlog.storage.runs.file.ChunkReader;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.Frames;
import io.pinlog.storage.runs.file.RecordRange;
import io.pinlog.storage.runs.file.RequestIds;
import io.pinlog.storage.runs.file.RunCursor;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunInfo;
import io.pinlog.storage.runs.file.RunKeys;
import io.pinlog.storage.runs.file.RunKind;
import io.pinlog.storage.wal.MemoryFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Reading a run ends, and fails only as corruption. The checksums are recomputed first, so that a
 * mutation reaches the decoders of blocks, filters, chunks and request IDs.
 */
public final class RunFileTarget implements FuzzTarget {
  private static final int MAX_LOOKUP_COUNT = 16;

  /** An input is the code of a kind of run, and the file. */
  @Override
  public List<byte[]> createSeeds() throws IOException {
    RunStore store = SampleStores.createFlushedStore();
    List<byte[]> seeds = new ArrayList<>();
    for (RunFile run : store.files.getManifest().runs().all) {
      seeds.add(createSeed(run));
    }
    HistoryTransaction transaction = store.beginTransaction();
    transaction.appendRecord(
        new StreamKey("order/zeros"),
        StreamRecord.newBuilder()
            .setLogIndex(99)
            .setDigest(ByteString.copyFrom(new byte[600]))
            .build());
    transaction.commit(99, ByteString.EMPTY);
    RunWriter compressing = new RunWriter(store.files, RunKind.RECORDS, 0, RunOrigin.MERGE);
    try (RunView view = (RunView) store.openView()) {
      compressing.copyEntries(
          view.openChunks(RecordRange.ALL, RunKeys.createSlotKey(Slots.COUNT)),
          new EntryFilter(List.of(), 0, null),
          Long.MAX_VALUE);
    }
    seeds.add(createSeed(compressing.finishRun(Slots.ALL, 0, 0).getFirst()));
    return seeds;
  }

  @Override
  public boolean checkInput(byte[] input) throws IOException {
    if (input.length == 0) {
      return false;
    }
    byte[] content = Arrays.copyOfRange(input, 1, input.length);
    RunKind kind = RunKind.ALL.get(Math.floorMod(input[0], RunKind.ALL.size()));
    RunFile run =
        openRun(
            1, new RunInfo(kind, 0, content.length, signFrames(content), Slots.ALL, 0, 0), content);
    try {
      run.verifyHeader();
      assertThat(run.readVerifiedFrames(0, content.length).remaining()).isPositive();
      Cursor entries = new RunCursor(run);
      for (int index = 0; entries.advanceEntry(); index++) {
        decodeEntry(kind, entries);
        if (index < MAX_LOOKUP_COUNT) {
          lookUpKey(run, entries.copyKey());
        }
      }
      return true;
    } catch (CorruptDataException e) {
      return false;
    } catch (IOException e) {
      assertThat(e).hasMessageContaining("expected version");
      return false;
    }
  }

  static RunFile openRun(long fileNumber, RunInfo info, byte[] content) throws IOException {
    return new RunFile(
        fileNumber,
        info,
        MemoryFiles.createDirectory("run", content).openFile("run"),
        "run",
        new BlockCache(1 << 20),
        Runnable::run);
  }

  private static byte[] createSeed(RunFile run) {
    byte[] content = run.readBytes(0, run.info.sizeBytes());
    return ByteBuffer.allocate(1 + content.length)
        .put((byte) run.info.kind().getCode())
        .put(content)
        .array();
  }

  /** Returns the size of the last frame. */
  private static int signFrames(byte[] content) {
    int frameBytes = 0;
    for (int start = 0;
        Frames.getFrameBytes(content, start) <= content.length - start;
        start += frameBytes) {
      frameBytes = Frames.getFrameBytes(content, start);
      byte[] frame = Arrays.copyOfRange(content, start, start + frameBytes);
      Frames.writeHeader(frame, frameBytes, Bytes.getInt(frame, 2 * Integer.BYTES), 0, start);
      System.arraycopy(frame, 0, content, start, frameBytes);
    }
    return frameBytes;
  }

  private static void decodeEntry(RunKind kind, Cursor entry) {
    assertThat(entry.valueOffset + entry.valueLength)
        .isBetween(entry.valueOffset, entry.valueBytes.length);
    if (kind == RunKind.RECORDS) {
      RunKeys.decodeStreamId(ChunkReader.copyStreamKey(entry));
      int decodedBytes = 0;
      for (ChunkReader records = new ChunkReader(entry); records.advanceRecord(); ) {
        decodedBytes += Integer.BYTES + records.wrapRecord().size();
      }
      assertThat(decodedBytes).isEqualTo(entry.valueLength);
    }
  }

  private static void lookUpKey(RunFile run, byte[] key) {
    long hash = Bytes.getWord(key, 0, key.length);
    run.mayContain(key, hash);

    new RunCursor(run, key, key).advanceEntry();
    if (run.info.kind() == RunKind.REQUESTS) {
      run.requestFilter.mayContain(hash);
      assertThat(RequestIds.findPosition(run, hash, _ -> false)).isEqualTo(-1);
      if (run.requestFilter.getLayerCount() == 0) {
        run.requestFilter.loadLayers(2);
        try {
          lookUpKey(run, key);
        } finally {
          run.requestFilter.freeLastLayer();
          run.requestFilter.freeLastLayer();
        }
      }
    }
  }
}
