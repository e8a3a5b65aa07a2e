package io.pinlog.storage.runs;

import io.pinlog.api.v1.SlotRange;
import io.pinlog.storage.runs.file.BlockBuilder;
import io.pinlog.storage.runs.file.BloomFilters;
import io.pinlog.storage.runs.file.Bytes;
import io.pinlog.storage.runs.file.ChunkReader;
import io.pinlog.storage.runs.file.Cursor;
import io.pinlog.storage.runs.file.Frames;
import io.pinlog.storage.runs.file.RequestIds;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunInfo;
import io.pinlog.storage.runs.file.RunKeys;
import io.pinlog.storage.runs.file.RunKind;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes entries, which arrive in key order, as a {@link RunFile}. */
final class RunWriter {
  private static final int MAX_SKIPPED_BLOCK_COUNT = 256;

  private final StoreFiles files;
  private final RunKind kind;
  private final long hashSeed;
  private final int salt;
  private final RunOrigin origin;
  private final boolean compressing;
  private final int dataBlockBytes;
  private final int indexBlockBytes;
  private final int sectionHashCount;
  private final BlockBuilder block = new BlockBuilder();
  private final BlockBuilder index = new BlockBuilder();
  private final BlockBuilder summary = new BlockBuilder();
  private final byte[] location = new byte[Long.BYTES + 2 * Integer.BYTES];

  /** Null until the first frame, so that a run without entries costs no file. */
  private @Nullable RunOutput output;

  private long[] hashes = new long[16];
  private int hashCount;
  private byte[] compressedFrame = Bytes.EMPTY;

  /** After a block that did not compress, this many are not tried. It doubles with each failure. */
  private int backoffBlockCount;

  private int skippedBlockCount;

  RunWriter(StoreFiles files, RunKind kind, long hashSeed, RunOrigin origin) {
    this.files = files;
    this.kind = kind;
    this.hashSeed = hashSeed;
    salt = (int) files.environment.drawRandomLong();
    this.origin = origin;
    compressing = origin == RunOrigin.MERGE && kind == RunKind.RECORDS;
    int blockBytes = files.environment.options.blockBytes();
    dataBlockBytes = kind == RunKind.STATE ? blockBytes : blockBytes * (compressing ? 4 : 2);
    indexBlockBytes = 2 * blockBytes;
    sectionHashCount = 2 * blockBytes;
  }

  /** Adds the newest run of request IDs, from {@code pairCount} unsorted hashes and locations. */
  static void installRequestIds(
      RunStore store, long hashSeed, SlotRange slots, long[] pairs, int pairCount)
      throws IOException {
    store.installMergedRuns(
        List.of(), writeRequestIds(store, hashSeed, slots, pairs, pairCount), null);
  }

  /** Like {@link #installRequestIds}, but returns the run, or nothing without an ID. */
  static List<RunFile> writeRequestIds(
      RunStore store, long hashSeed, SlotRange slots, long[] pairs, int pairCount)
      throws IOException {
    RunWriter writer = new RunWriter(store.files, RunKind.REQUESTS, hashSeed, RunOrigin.MERGE);
    try {
      writer.copyEntries(
          RequestIds.sortItems(pairs, pairCount, store.files.environment.options.getEntryBytes()),
          new EntryFilter(List.of(), hashSeed, null),
          Long.MAX_VALUE);
      return writer.finishRun(slots, Long.MAX_VALUE, 0);
    } finally {
      writer.discardRun();
    }
  }

  /** Returns the size of the entries read, which is below {@code maxBytes} after the last one. */
  long copyEntries(Cursor entries, EntryFilter filter, long maxBytes) throws IOException {
    return filter.copyEntries(entries, maxBytes, this::addEntry);
  }

  /** Returns the size of the finished blocks. */
  long getSizeBytes() {
    return output == null ? 0 : output.getSizeBytes();
  }

  void addEntry(Cursor entry) throws IOException {
    if (!block.isEmpty()
        && block.getSizeBytes() + entry.keyLength + entry.valueLength > dataBlockBytes) {
      finishBlock();
      if (hashCount >= sectionHashCount
          || index.getSizeBytes() >= Math.max(indexBlockBytes, 32 * entry.keyLength)) {
        finishSection();
      }
    }
    block.addEntry(entry);
    switch (kind) {
      case STATE ->
          addHash(RunKeys.hashKey(entry.keyBytes, entry.keyOffset, entry.keyLength, hashSeed));
      case RECORDS ->
          addHash(
              RunKeys.hashKey(
                  entry.keyBytes,
                  entry.keyOffset,
                  ChunkReader.getStreamKeyLength(entry),
                  hashSeed));
      case REQUESTS -> {
        for (int offset = 0; offset < entry.valueLength; offset += RequestIds.ITEM_BYTES) {
          addHash(Bytes.getLong(entry.valueBytes, entry.valueOffset + offset));
        }
      }
    }
  }

  /** Returns the durable run, or nothing if it has no entries. */
  List<RunFile> finishRun(SlotRange slots, long minLogIndex, long maxLogIndex) throws IOException {
    if (block.isEmpty()) {
      return List.of();
    }
    finishBlock();
    finishSection();
    int summaryBytes = writeBlock(summary);
    RunFile run =
        getOutput()
            .finishFile(
                new RunInfo(
                    kind,
                    salt,
                    getOutput().getSizeBytes(),
                    summaryBytes,
                    slots,
                    minLogIndex,
                    maxLogIndex));
    output = null;
    return List.of(run);
  }

  /** Deletes the file, unless it has been finished. */
  void discardRun() throws IOException {
    if (output != null) {
      output.discardFile();
    }
  }

  private void addHash(long hash) {
    if (hashCount == 0 || hashes[hashCount - 1] != hash) {
      if (hashCount == hashes.length) {
        hashes = Arrays.copyOf(hashes, 2 * hashCount);
      }
      hashes[hashCount++] = hash;
    }
  }

  private void finishBlock() throws IOException {
    Bytes.putLong(location, 0, getOutput().getSizeBytes());
    boolean attempted = compressing && skippedBlockCount++ >= backoffBlockCount;
    Bytes.putInt(location, Long.BYTES, attempted ? compressBlock() : writeBlock(block));
    index.addIndexEntry(block, location, Long.BYTES + Integer.BYTES);
    block.clearEntries();
  }

  /** Keeps the compressed form only if it saves a quarter, since every read pays to decompress. */
  private int compressBlock() throws IOException {
    int rawLength = block.finishBlock() - Frames.HEADER_BYTES;
    compressedFrame =
        Bytes.ensureLength(
            compressedFrame,
            Frames.HEADER_BYTES + Frames.LZ4.fastCompressor().maxCompressedLength(rawLength));
    int length =
        Frames.LZ4
            .fastCompressor()
            .compress(
                block.frame, Frames.HEADER_BYTES, rawLength, compressedFrame, Frames.HEADER_BYTES);
    skippedBlockCount = 0;
    if (length > rawLength - rawLength / 4) {
      backoffBlockCount = Math.min(MAX_SKIPPED_BLOCK_COUNT, 2 * backoffBlockCount + 1);
      return writeBlock(block);
    }
    backoffBlockCount = 0;
    return writeFrame(compressedFrame, Frames.HEADER_BYTES + length, rawLength);
  }

  private void finishSection() throws IOException {
    byte[] filter = BloomFilters.buildFrame(hashes, hashCount);
    Bytes.putLong(location, 0, getOutput().getSizeBytes());
    Bytes.putInt(location, Long.BYTES, writeBlock(index));
    Bytes.putInt(location, Long.BYTES + Integer.BYTES, writeFrame(filter, filter.length, 0));
    summary.addIndexEntry(index, location, location.length);
    index.clearEntries();
    hashCount = 0;
  }

  private int writeBlock(BlockBuilder builder) throws IOException {
    int frameBytes = builder.finishBlock();
    return writeFrame(builder.frame, frameBytes, 0);
  }

  private int writeFrame(byte[] frame, int frameBytes, int rawLength) throws IOException {
    Frames.writeHeader(frame, frameBytes, rawLength, salt, getOutput().getSizeBytes());
    getOutput().appendBytes(frame, 0, frameBytes);
    return frameBytes;
  }

  private RunOutput getOutput() throws IOException {
    RunOutput current = output;
    if (current == null) {
      current = files.createRun(kind, origin);
      output = current;
      byte[] header = new byte[RunFile.HEADER_FRAME_BYTES];
      Bytes.putInt(header, Frames.HEADER_BYTES, RunFile.FORMAT_VERSION);
      writeFrame(header, header.length, 0);
    }
    return current;
  }
}
