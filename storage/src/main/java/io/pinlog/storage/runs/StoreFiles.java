package io.pinlog.storage.runs;

import com.google.protobuf.ByteString;
import io.pinlog.api.Slots;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.storage.runs.directory.Quarantine;
import io.pinlog.storage.runs.directory.RunDirectory;
import io.pinlog.storage.runs.file.Manifest;
import io.pinlog.storage.runs.file.RunFile;
import io.pinlog.storage.runs.file.RunInfo;
import io.pinlog.storage.runs.file.RunKind;
import io.pinlog.storage.runs.file.RunSet;
import io.pinlog.storage.wal.ChecksummedFile;
import io.pinlog.storage.wal.UnreadableSectorException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of one store. A manifest exists before any run does, and a run is deleted only if an
 * intact manifest omits it. Thread-safe; the monitor serializes changes of the manifest.
 */
final class StoreFiles {
  static final String MANIFEST_NAME = "manifest";

  private static final Logger LOG = LoggerFactory.getLogger(StoreFiles.class);
  private static final String REJECTED_NAME = "rejected";
  private static final Pattern RUN_NAME = Pattern.compile("([0-9]{1,18})\\.[a-z]+\\.run");

  final RunEnvironment environment;
  final RunDirectory directory;

  final boolean repairable;
  private final ChecksummedFile manifestFile;
  private final AtomicLong lastFileNumber = new AtomicLong();
  private volatile Manifest manifest;
  private volatile MergePlan mergePlan;
  private Map<RunFile, Long> garbageBytes = Map.of();
  private @Nullable StorePurge purge;
  private MergeBoundaries boundaries = MergeBoundaries.NONE;

  /** Only the store's writer uses it. */
  private @Nullable StagedRuns staged;

  StoreFiles(RunEnvironment environment, RunDirectory directory, boolean repairable) {
    this.repairable = repairable;
    this.environment = environment;
    this.directory = directory;
    manifestFile = new ChecksummedFile(directory, MANIFEST_NAME, Manifest.FORMAT_VERSION);
    manifest =
        new Manifest(0, ByteString.EMPTY, environment.drawRandomLong(), Slots.ALL, RunSet.EMPTY);
    mergePlan = new MergePlan(manifest, environment.options);
  }

  /** Returns the durable state. The caller gets the first reference to each of its runs. */
  Manifest recoverManifest() throws IOException {
    // A killed process may have renamed the manifest without making that durable.
    directory.syncDirectory();
    List<String> names = directory.listFiles();
    List<String> runNames = new ArrayList<>();
    for (String name : names) {
      Matcher matcher = RUN_NAME.matcher(name);
      if (matcher.matches()) {
        runNames.add(name);
        lastFileNumber.accumulateAndGet(Long.parseLong(matcher.group(1)), Math::max);
      }
    }
    try {
      if (names.contains(REJECTED_NAME)) {
        throw new CorruptDataException("The state differed from the majority of its replicas");
      }
      if (names.contains(MANIFEST_NAME) || !runNames.isEmpty()) {
        setManifest(loadManifest(runNames));
        runNames.removeAll(getNames(manifest.runs().all));
        staged = StagedRuns.loadRuns(this, runNames);
        if (staged != null) {
          runNames.removeAll(getNames(staged.getRuns().all));
        }
        deleteFiles(runNames);
        return manifest;
      }
    } catch (CorruptDataException e) {
      if (!repairable && e.getCause() instanceof UnreadableSectorException) {
        // The error may be transient, and the next start would not find renamed files.
        throw new IOException(e.getMessage(), e);
      }
      LOG.error(
          "Renamed the files of the corrupt store {} to {}*",
          directory,
          quarantineFiles(runNames),
          e);
    }
    StagedRuns.deleteFile(this);
    saveManifest(manifest);
    return manifest;
  }

  Manifest getManifest() {
    return manifest;
  }

  MergePlan getMergePlan() {
    return mergePlan;
  }

  synchronized void setGarbageBytes(Map<RunFile, Long> estimates) {
    garbageBytes = estimates;
    updateMergePlan();
  }

  /** Returns the last purge of the current state, which may be complete. */
  synchronized @Nullable StorePurge findPurge() {
    return purge;
  }

  synchronized @Nullable StorePurge findStartedPurge() {
    return purge != null && purge.hasStarted() ? purge : null;
  }

  synchronized void setPurge(StorePurge next) {
    purge = next;
    updateMergePlan();
  }

  synchronized void setBoundaries(MergeBoundaries next) {
    boundaries = next;
    updateMergePlan();
  }

  synchronized void updateMergePlan() {
    if (purge != null) {
      purge.startIfDurable(manifest);
    }
    mergePlan =
        new MergePlan(
            manifest,
            environment.options,
            garbageBytes,
            purge == null ? Set.of() : purge.getRunsToRewrite(),
            boundaries);
  }

  /** Makes {@code next} durable. The content of its runs must already be. */
  synchronized void saveManifest(Manifest next) throws IOException {
    if (!manifest.runs().all.containsAll(next.runs().all)) {
      directory.syncDirectory();
    }
    manifestFile.saveContent(next.encodeManifest());
    setManifest(next);
  }

  /**
   * Saves the manifest of another state, and removes the current and the staged runs that it lacks.
   */
  synchronized void replaceManifest(Manifest next) throws IOException {
    List<String> previousNames = new ArrayList<>(getNames(manifest.runs().all));
    previousNames.removeAll(getNames(next.runs().all));
    if (isRejected()) {
      quarantineFiles(previousNames);
    }
    purge = null;
    if (staged != null && Collections.disjoint(next.runs().all, staged.getRuns().all)) {
      // Otherwise a crash could leave them beside a state that they do not continue.
      setStagedRuns(null);
      directory.syncDirectory();
    }
    saveManifest(next);
    deleteFiles(previousNames);
    if (next.appliedIndex() > 0) {
      Quarantine.deleteEarlierGenerations(directory);
    } else {
      // Once the log has forgotten a deleted replica, nothing would delete runs that return.
      directory.syncDirectory();
    }
  }

  @Nullable StagedRuns findStagedRuns() {
    return staged;
  }

  /** Deletes the previous staged runs, except those that the manifest lists. */
  void setStagedRuns(@Nullable StagedRuns next) throws IOException {
    StagedRuns previous = staged;
    staged = next;
    if (previous != null) {
      previous.discardRuns(manifest.runs().all);
    }
  }

  void releaseStagedRuns() {
    if (staged != null) {
      staged.releaseRuns();
    }
  }

  boolean isRejected() throws IOException {
    return directory.listFiles().contains(REJECTED_NAME);
  }

  synchronized void markRejected() throws IOException {
    directory.openFile(REJECTED_NAME).close();
    directory.syncDirectory();
  }

  /** Checks that a restart would find the manifest and its runs. */
  synchronized void verifyManifest() throws IOException {
    if (!Arrays.equals(manifestFile.loadContent(/* uncached= */ true), manifest.encodeManifest())) {
      throw new CorruptDataException(manifestFile + " is missing or outdated");
    }
    List<String> names = directory.listFiles();
    getNames(manifest.runs().all).forEach(name -> checkPresent(names, name));
  }

  RunOutput createRun(RunKind kind, RunOrigin origin) throws IOException {
    long fileNumber = lastFileNumber.incrementAndGet();
    return new RunOutput(
        this,
        fileNumber,
        getName(fileNumber, kind),
        /* cold= */ kind == RunKind.RECORDS && origin != RunOrigin.FLUSH);
  }

  RunFile linkRun(StoreFiles source, RunFile run) throws IOException {
    long fileNumber = lastFileNumber.incrementAndGet();
    try {
      directory.linkFile(
          source.directory,
          getName(run.fileNumber, run.info.kind()),
          getName(fileNumber, run.info.kind()));
    } catch (NoSuchFileException e) {
      throw new CorruptDataException(run + " is missing", e);
    }
    try {
      return openRun(fileNumber, run.info);
    } catch (IOException | RuntimeException e) {
      directory.deleteFile(getName(fileNumber, run.info.kind()));
      throw e;
    }
  }

  RunFile openRun(long fileNumber, RunInfo info) throws IOException {
    String name = getName(fileNumber, info.kind());
    RunFile run =
        new RunFile(
            fileNumber,
            info,
            directory.openReadOnlyFile(name),
            directory + "/" + name,
            environment.blockCache,
            task -> environment.scheduleTask(0, task));
    try {
      run.verifyHeader();
      return run;
    } catch (IOException | RuntimeException e) {
      run.references.release();
      throw e;
    }
  }

  /** Unlinks runs that the manifest does not list. Their readers are not affected. */
  void deleteRuns(List<RunFile> runs) throws IOException {
    deleteFiles(getNames(runs));
  }

  /** Deletes the manifest if there are no runs, and then the directory if it is empty. */
  synchronized void deleteIfEmpty() throws IOException {
    if (directory.listFiles().stream().noneMatch(RUN_NAME.asMatchPredicate())) {
      directory.deleteFile(MANIFEST_NAME);
      if (directory.listFiles().isEmpty()) {
        directory.deleteDirectory();
      }
    }
  }

  UncheckedIOException createFailure(IOException cause) {
    return new UncheckedIOException(
        "I/O error in the store %s: %s".formatted(directory, cause.getMessage()), cause);
  }

  private Manifest loadManifest(List<String> runNames) throws IOException {
    byte[] content = manifestFile.loadContent();
    if (content == null) {
      throw new CorruptDataException(manifestFile + " is missing");
    }
    return openManifest(content, runNames);
  }

  /** Throws {@link CorruptDataException} unless {@code runNames} has each of its runs. */
  Manifest openManifest(byte[] content, List<String> runNames) throws IOException {
    List<RunFile> opened = new ArrayList<>();
    try {
      return Manifest.decodeManifest(
          content,
          (fileNumber, info) -> {
            checkPresent(runNames, getName(fileNumber, info.kind()));
            opened.add(openRun(fileNumber, info));
            return opened.getLast();
          });
    } catch (IOException | RuntimeException e) {
      RunFile.releaseRuns(opened);
      throw e;
    }
  }

  /** Until the marker is deleted, a crash leads here again. */
  private String quarantineFiles(List<String> runNames) throws IOException {
    String prefix =
        Quarantine.addFiles(
            directory, Stream.concat(Stream.of(MANIFEST_NAME), runNames.stream()).toList());
    directory.deleteFile(REJECTED_NAME);
    return prefix;
  }

  private void setManifest(Manifest next) {
    manifest = next;
    updateMergePlan();
  }

  private void checkPresent(List<String> names, String name) {
    if (!names.contains(name)) {
      throw new CorruptDataException(directory + "/" + name + " is missing");
    }
  }

  private void deleteFiles(List<String> names) throws IOException {
    for (String name : names) {
      directory.deleteFile(name);
    }
  }

  private static List<String> getNames(List<RunFile> runs) {
    return runs.stream().map(run -> getName(run.fileNumber, run.info.kind())).toList();
  }

  private static String getName(long fileNumber, RunKind kind) {
    return fileNumber + "." + kind.getExtension() + ".run";
  }
}
