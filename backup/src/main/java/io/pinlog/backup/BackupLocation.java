package io.pinlog.backup;

import com.google.common.io.MoreFiles;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.PrivateFiles;
import io.pinlog.api.v1.BackupFile;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.objectstore.ObjectStore;
import io.pinlog.objectstore.ObjectStore.ObjectInfo;
import io.pinlog.objectstore.ObjectStores;
import io.pinlog.storage.wal.ChecksummedFile;
import io.pinlog.storage.wal.DiskDirectory;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The directory or the S3 prefix of a cluster's backups; docs/internals/formats/backup.md has the
 * format. A backup exists once its manifest does, and a file that a manifest names never changes.
 * Thread-safe; blocks.
 */
public final class BackupLocation {
  /** The version of the backups of feature levels 1 and 2. */
  private static final int FIRST_FORMAT_VERSION = 1;

  private static final int THIRD_LEVEL_FORMAT_VERSION = 2;
  private static final int FORMAT_VERSION = 3;
  static final String CUT_DIRECTORY = "cuts";
  private static final Pattern MANIFEST_NAME = Pattern.compile("(?:cuts/)?(\\d{6,9})\\.manifest");
  private static final Pattern FILE_NAME =
      Pattern.compile("([a-z][0-9a-z-]*/)?[0-9a-z][0-9a-z.-]*");

  /** The bytes that this process, and the nodes on its behalf, have read and written. */
  final AtomicLong readBytes = new AtomicLong();

  final AtomicLong writtenBytes = new AtomicLong();
  final ObjectStore store;
  private final String url;
  private final Optional<Path> directory;

  /** Empty for the root. */
  private final String manifestDirectory;

  /** Empty unless a backup is being written. */
  private volatile String probeName = "";

  public BackupLocation(Path directory) {
    this(directory.toAbsolutePath().toUri().toString(), Map.of());
  }

  /** {@code variables} are the process's environment variables. */
  public BackupLocation(String url, Map<String, String> variables) {
    this(url, ObjectStores.openStore(url, variables), "");
  }

  private BackupLocation(String url, ObjectStore store, String manifestDirectory) {
    this.url = url;
    this.store = store;
    this.manifestDirectory = manifestDirectory;
    directory = ObjectStores.findDirectory(url);
  }

  /** Returns this location, with the cuts of a continuous backup as its manifests. */
  BackupLocation selectCuts() {
    return new BackupLocation(url, store, CUT_DIRECTORY);
  }

  /** Returns {@link #selectCuts} if there are any, or else this. */
  public BackupLocation selectManifests() throws IOException {
    return selectCuts().findLatestNumber() > 0 ? selectCuts() : this;
  }

  String formatManifestName(int number) {
    return (manifestDirectory.isEmpty() ? "" : manifestDirectory + "/")
        + formatFileName(number, "manifest");
  }

  static String formatFileName(int number, String suffix) {
    return String.format(Locale.ROOT, "%06d.%s", number, suffix);
  }

  /** Returns whether the nodes wrote the backup as layers, as they do from feature level 4. */
  static boolean hasLayers(BackupManifest manifest) {
    return manifest.getPartitionsList().stream().anyMatch(partition -> partition.hasIndexFile());
  }

  String getUrl() {
    return url;
  }

  Optional<Path> findDirectory() {
    return directory;
  }

  @Override
  public String toString() {
    return directory.map(Path::toString).orElse(url);
  }

  /**
   * Creates a directory, and excludes other writers until the result is closed. A bucket needs no
   * lock, because its files are named by their content and a manifest is never replaced.
   */
  public Closeable lockLocation() throws IOException {
    if (directory.isEmpty()) {
      return () -> {};
    }
    DiskDirectory.open(directory.get());
    // New files are private, and other users may need the other files of a shared directory.
    List<Path> paths = MoreFiles.listFiles(directory.get());
    if (paths.isEmpty() || exposesManifest(paths)) {
      PrivateFiles.restrictDirectory(directory.get());
    }
    FileChannel channel =
        PrivateFiles.openChannel(
            directory.get().resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw createConflict();
    }
    return channel;
  }

  /** From now on, an operation fails while the directory lacks this file. "" ends that. */
  void setProbeName(String name) {
    probeName = name;
  }

  /** A mount point without its file system is an empty directory, which accepts writes. */
  void checkMounted() throws IOException {
    String name = probeName;
    if (directory.isPresent() && !name.isEmpty() && !Files.exists(directory.get().resolve(name))) {
      throw new IOException(
          "Expected this command's file %s, found none: the file system is not mounted, or the location was emptied"
              .formatted(formatPath(name)));
    }
  }

  /** The first releases wrote their backups with the default mode. */
  private static boolean exposesManifest(List<Path> paths) throws IOException {
    for (Path path : paths) {
      if (MANIFEST_NAME.matcher(String.valueOf(path.getFileName())).matches()
          && !PrivateFiles.isPrivate(path)) {
        return true;
      }
    }
    return false;
  }

  /** Returns 0 if no backup is complete. */
  int findLatestNumber() throws IOException {
    return describeObjects(manifestDirectory).stream()
        .map(object -> MANIFEST_NAME.matcher(object.name()))
        .filter(Matcher::matches)
        .mapToInt(matcher -> Integer.parseInt(matcher.group(1)))
        .max()
        .orElse(0);
  }

  Instant readManifestTime(int number) throws IOException {
    return describeObjects(manifestDirectory).stream()
        .filter(object -> object.name().equals(formatManifestName(number)))
        .map(ObjectInfo::modificationTime)
        .findAny()
        .orElse(Instant.EPOCH);
  }

  /** A {@code number} of 0 selects the latest backup. */
  public BackupManifest readManifest(int number) throws IOException {
    String name = formatManifestName(number == 0 ? findLatestNumber() : number);
    try {
      byte[] bytes =
          findObject(name)
              .orElseThrow(
                  () ->
                      new PinlogException(
                          ErrorCode.NOT_FOUND,
                          "%s has no complete backup%s"
                              .formatted(this, number == 0 ? "" : " with number " + number)));
      int version =
          Math.clamp(ChecksummedFile.decodeVersion(bytes), FIRST_FORMAT_VERSION, FORMAT_VERSION);
      return BackupManifest.parseFrom(ChecksummedFile.decodeContent(bytes, version, name));
    } catch (CorruptDataException | IOException e) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "The backup is unusable. Cannot read %s: %s"
              .formatted(
                  formatPath(name),
                  e instanceof IOException error
                      ? ObjectStores.describeError(error)
                      : e.getMessage()),
          e);
    }
  }

  /** Like {@link #readManifest}, with the tokens and revocations that later backups have. */
  public BackupManifest readManifestForRestore(int number, Consumer<String> progress)
      throws IOException {
    return TokenRevocations.addLaterRevocations(this, readManifest(number), progress);
  }

  /** Every file that {@code manifest} names must be durable. */
  void writeManifest(BackupManifest manifest) throws IOException {
    String name = formatManifestName(manifest.getNumber());
    byte[] content =
        ChecksummedFile.encodeContent(
            manifest.toByteArray(),
            hasLayers(manifest) ? FORMAT_VERSION : THIRD_LEVEL_FORMAT_VERSION);
    runUpload(
        content,
        () -> {
          // An attempt that has failed may have stored it.
          if (!store.createObject(name, content)
              && !Arrays.equals(store.findObject(name).orElse(null), content)) {
            throw createConflict();
          }
        });
  }

  /** Stores {@code content} under a name that no other content has. */
  BackupFile writeContent(String namePrefix, byte[] content, String nameSuffix) throws IOException {
    BackupFile.Builder file =
        BackupFile.newBuilder()
            .setSizeBytes(content.length)
            .setSha256(Hashes.computeSha256(content));
    file.setName(namePrefix + Hashes.formatHex(file.getSha256()) + nameSuffix);
    writeObject(file.getName(), content);
    return file.build();
  }

  void writeObject(String name, byte[] content) throws IOException {
    runUpload(content, () -> store.putObject(checkName(name), content));
  }

  List<ObjectInfo> describeObjects(String directoryName) throws IOException {
    return callStore(() -> store.describeObjects(directoryName));
  }

  Optional<byte[]> findObject(String name) throws IOException {
    Optional<byte[]> content = callStore(() -> store.findObject(checkName(name)));
    content.ifPresent(bytes -> readBytes.addAndGet(bytes.length));
    return content;
  }

  /** Returns the verified content. */
  byte[] readFile(BackupFile file) throws IOException {
    byte[] content =
        findObject(file.getName())
            .orElseThrow(() -> createDamageError(file, file.getSizeBytes() + " bytes", "no file"));
    checkHash(file, Hashes.formatHex(Hashes.computeSha256(content)));
    return content;
  }

  /** Does not verify the file. One in a directory may be larger than the heap. */
  InputStream openFile(BackupFile file) throws IOException {
    readBytes.addAndGet(directory.isPresent() ? file.getSizeBytes() : 0);
    return directory.isPresent()
        ? Files.newInputStream(directory.get().resolve(checkName(file.getName())))
        : new ByteArrayInputStream(readFile(file));
  }

  void checkHash(BackupFile file, String foundHash) {
    String expectedHash = Hashes.formatHex(file.getSha256());
    if (!expectedHash.equals(foundHash)) {
      throw createDamageError(file, "SHA-256 " + expectedHash, "SHA-256 " + foundHash);
    }
  }

  PinlogException createDamageError(BackupFile file, String expected, String found) {
    return new PinlogException(
        ErrorCode.INVALID_ARGUMENT,
        "Backup file %s is damaged: expected %s, found %s"
            .formatted(formatPath(file.getName()), expected, found));
  }

  /** Returns whether {@code error} reports a missing or corrupt file, and no failed request. */
  static boolean isDamageError(PinlogException error) {
    return error.getCode() == ErrorCode.INVALID_ARGUMENT;
  }

  static String checkName(String name) {
    if (!FILE_NAME.matcher(name).matches()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a backup file name that matches %s, found %.200s".formatted(FILE_NAME, name));
    }
    return name;
  }

  interface StoreCall<T> {
    T call() throws IOException;
  }

  /** A directory's errors name their file, and a bucket's do not. */
  <T> T callStore(StoreCall<T> call) throws IOException {
    try {
      checkMounted();
      T result = call.call();
      checkMounted();
      return result;
    } catch (IOException e) {
      if (directory.isPresent()) {
        throw e;
      }
      throw new PinlogException(
          ErrorCode.UNAVAILABLE, "Cannot use " + url + ": " + ObjectStores.describeError(e), e);
    }
  }

  private interface Upload {
    void runUpload() throws IOException;
  }

  private void runUpload(byte[] content, Upload upload) throws IOException {
    callStore(
        () -> {
          upload.runUpload();
          return writtenBytes.addAndGet(content.length);
        });
  }

  /** Only a conditional upload excludes a second shipper, or a concurrent promotion. */
  void checkConditionalUploads(String existingName) throws IOException {
    if (directory.isEmpty() && callStore(() -> store.createObject(existingName, new byte[0]))) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "%s ignores the header If-None-Match: expected status 412 for an existing object, found success. Two standbys could be promoted, so use another store"
              .formatted(this));
    }
  }

  private String formatPath(String name) {
    return toString().replaceFirst("/?$", "/") + name;
  }

  PinlogException createConflict() {
    return new PinlogException(ErrorCode.CONFLICT, "Another backup is writing to " + this);
  }
}
