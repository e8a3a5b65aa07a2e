package io.pinlog.storage.runs;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.SlotRange;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.StateImport;
import io.pinlog.storage.runs.file.Frames;
import io.pinlog.storage.runs.file.Manifest;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunInfo;
import io.pinlog.storage.runs.file.RunSet;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes the runs of a {@link RunExport} beside the current ones, and then switches the manifest.
 */
final class RunImport implements StateImport {
  private final RunStore store;
  private final long appliedIndex;
  private final ByteString descriptor;
  private final List<RunFile> runs = new ArrayList<>();

  /** Null from the first chunk until the last. An import of no chunks is an empty state. */
  private @Nullable Manifest manifest;

  private @Nullable RunOutput output;
  private @Nullable RunInfo outputInfo;

  /** The start of a frame that continues in the next chunk. */
  private ByteString partialFrame = ByteString.EMPTY;

  private int requiredBytes;
  private final ImportSpace space;
  private boolean admitted;
  private boolean ended;

  RunImport(RunStore store, long appliedIndex, ByteString descriptor) {
    this.store = store;
    this.appliedIndex = appliedIndex;
    this.descriptor = descriptor;
    space = new ImportSpace(store.files);
    store.addOpenTransfers(1);
    manifest =
        new Manifest(
            appliedIndex,
            descriptor,
            store.files.environment.drawRandomLong(),
            Slots.ALL,
            RunSet.EMPTY);
  }

  @Override
  public void writeChunk(byte[] chunk) {
    ByteBuffer source = ByteBuffer.wrap(chunk);
    if (!admitted) {
      // The size is unknown, so the current one only decides whether to wait for other imports.
      admitted = true;
      space.reserveBytes(
          RunFile.sumSizes(store.files.getManifest().runs().all), space.hasOtherImports());
    }
    space.takeBytes(chunk.length);
    manifest = null;
    try {
      int version = source.get();
      checkState(
          version == RunExport.FORMAT_VERSION,
          "Unsupported state transfer format: expected version %s, found %s",
          RunExport.FORMAT_VERSION,
          version);
      int type = source.get();
      switch (type) {
        case RunExport.RUN_CHUNK ->
            writeFrames(RunInfo.decodeInfo(source), chunk, source.position());
        case RunExport.END_CHUNK -> manifest = decodeEnd(source);
        default -> throw new CorruptDataException("Unknown type of state transfer chunk: " + type);
      }
    } catch (BufferUnderflowException e) {
      throw new CorruptDataException(
          "State transfer chunk is truncated at byte " + chunk.length, e);
    } catch (IOException e) {
      throw store.files.createFailure(e);
    }
  }

  @Override
  public void commitImport() {
    checkState(!ended, "The import has ended");
    if (manifest == null) {
      throw new CorruptDataException("The state transfer ended before its last chunk");
    }
    ended = true;
    try {
      store.replaceState(manifest, /* keepsRecords= */ false);
    } finally {
      RunFile.releaseRuns(runs);
      space.releaseBytes();
      store.addOpenTransfers(-1);
    }
  }

  @Override
  public void abortImport() {
    if (ended) {
      return;
    }
    ended = true;
    try {
      if (output != null) {
        output.discardFile();
      }
      store.files.deleteRuns(runs);
    } catch (IOException e) {
      throw store.files.createFailure(e);
    } finally {
      RunFile.releaseRuns(runs);
      space.releaseBytes();
      store.addOpenTransfers(-1);
    }
  }

  private void writeFrames(RunInfo info, byte[] chunk, int offset) throws IOException {
    if (output != null && !info.equals(outputInfo)) {
      throw new CorruptDataException(
          "Expected the rest of %s, found %s".formatted(outputInfo, info));
    }
    outputInfo = info;
    byte[] bytes = chunk;
    int start = offset;
    if (!partialFrame.isEmpty()) {
      partialFrame = partialFrame.concat(ByteString.copyFrom(chunk, offset, chunk.length - offset));
      if (partialFrame.size() < requiredBytes) {
        return;
      }
      bytes = partialFrame.toByteArray();
      start = 0;
    }
    RunOutput target =
        output == null ? store.files.createRun(info.kind(), RunOrigin.TRANSFER) : output;
    output = target;
    while (Frames.getFrameBytes(bytes, start) <= bytes.length - start) {
      int frameBytes =
          Frames.verifyFrame(bytes, start, info.salt(), target.getSizeBytes(), "a transferred run");
      target.appendBytes(bytes, start, frameBytes);
      start += frameBytes;
    }
    requiredBytes = Frames.getFrameBytes(bytes, start);
    partialFrame = ByteString.copyFrom(bytes, start, bytes.length - start);
    if (target.getSizeBytes() >= info.sizeBytes()) {
      runs.add(target.finishFile(info));
      output = null;
      // No checksum covers the description, which locates the summary.
      runs.getLast().getSummary();
    }
  }

  private Manifest decodeEnd(ByteBuffer source) {
    long hashSeed = source.getLong();
    SlotRange slots = RunInfo.decodeSlots(source);
    int runCount = source.getInt();
    if (runCount != runs.size() || output != null) {
      throw new CorruptDataException(
          "Expected %d complete runs in the state transfer, found %d"
              .formatted(runCount, runs.size()));
    }
    return new Manifest(appliedIndex, descriptor, hashSeed, slots, new RunSet(runs));
  }
}
