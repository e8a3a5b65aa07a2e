package io.pinlog.storage.runs;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.storage.runs.TransferChunks.RecordCursor;
import io.pinlog.storage.runs.file.Manifest;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunSet;
import io.pinlog.storage.wal.ChecksummedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The runs of records and request IDs that an unfinished import has received. They outlast the
 * import and the process, because a committed record never changes. Only the store's writer uses
 * this, and it holds a reference to each run.
 */
final class StagedRuns {
  /** As {@link #baseIndex}: the runs need none of the store's. */
  static final long NO_BASE = -1;

  private static final Logger LOG = LoggerFactory.getLogger(StagedRuns.class);
  private static final String FILE_NAME = "staged";

  /** The applied index of the state whose records these runs continue. */
  final long baseIndex;

  final long hashSeed;

  /**
   * The highest index of any sender. An earlier state may lack the tombstones of omitted streams.
   */
  long minAppliedIndex;

  RecordCursor cursor;

  private final StoreFiles files;
  private RunSet runs = RunSet.EMPTY;

  /** Runs that have been merged, but that the file may still list. */
  private final List<RunFile> obsoleteRuns = new ArrayList<>();

  StagedRuns(StoreFiles files, long baseIndex, long hashSeed, RecordCursor cursor) {
    this.files = files;
    this.baseIndex = baseIndex;
    this.hashSeed = hashSeed;
    this.cursor = cursor;
  }

  /** Returns null if nothing is staged, or if it is damaged. The caller deletes unlisted runs. */
  static @Nullable StagedRuns loadRuns(StoreFiles files, List<String> runNames) throws IOException {
    try {
      byte[] content = openFile(files).loadContent();
      if (content == null) {
        deleteFile(files);
        return null;
      }
      Manifest manifest = files.openManifest(content, runNames);
      ByteBuffer progress = manifest.descriptor().asReadOnlyByteBuffer();
      StagedRuns staged =
          new StagedRuns(
              files, progress.getLong(), manifest.hashSeed(), RecordCursor.decodeCursor(progress));
      staged.minAppliedIndex = manifest.appliedIndex();
      staged.runs = manifest.runs();
      return staged;
    } catch (CorruptDataException e) {
      LOG.warn("Discarding an unfinished transfer: {}", e.getMessage());
      deleteFile(files);
      return null;
    }
  }

  /** Is durable with the next sync of the directory. */
  static void deleteFile(StoreFiles files) throws IOException {
    // The temporary file of an interrupted save names a stream too.
    for (String name : files.directory.listFiles()) {
      if (name.startsWith(FILE_NAME)) {
        files.directory.deleteFile(name);
      }
    }
  }

  RunSet getRuns() {
    return runs;
  }

  /** Takes the references to {@code newest}. */
  void addRuns(List<RunFile> newest) {
    runs = runs.addRuns(newest);
  }

  void replaceRuns(List<RunFile> inputs, List<RunFile> outputs) {
    runs = runs.replaceRuns(inputs, outputs);
    obsoleteRuns.addAll(inputs);
  }

  /** Makes the runs and the cursor durable. The runs must hold exactly the records up to it. */
  void saveProgress() throws IOException {
    files.directory.syncDirectory();
    ByteString progress =
        ByteString.copyFrom(Longs.toByteArray(baseIndex))
            .concat(ByteString.copyFrom(cursor.encodeCursor()));
    openFile(files)
        .saveContent(
            new Manifest(minAppliedIndex, progress, hashSeed, Slots.ALL, runs).encodeManifest());
    files.deleteRuns(obsoleteRuns);
    RunFile.releaseRuns(obsoleteRuns);
    obsoleteRuns.clear();
  }

  /** Deletes the files, except those of {@code keptRuns}. */
  void discardRuns(List<RunFile> keptRuns) throws IOException {
    try {
      deleteFile(files);
      files.deleteRuns(obsoleteRuns);
      files.deleteRuns(runs.all.stream().filter(run -> !keptRuns.contains(run)).toList());
    } finally {
      releaseRuns();
    }
  }

  void releaseRuns() {
    RunFile.releaseRuns(runs.all);
    RunFile.releaseRuns(obsoleteRuns);
    runs = RunSet.EMPTY;
    obsoleteRuns.clear();
  }

  private static ChecksummedFile openFile(StoreFiles files) {
    return new ChecksummedFile(files.directory, FILE_NAME, Manifest.FORMAT_VERSION);
  }
}
