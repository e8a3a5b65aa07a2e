package io.pinlog.backup;

import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.PrivateFiles;
import io.pinlog.api.v1.BackupFile;
import io.pinlog.api.v1.BackupManifest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.PartitionBackup;
import io.pinlog.api.v1.RestoreCommand;
import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.storage.wal.ChecksummedFile;
import io.pinlog.storage.wal.DiskDirectory;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The files of a cluster's backups; docs/formats/backup.md has the format. A backup exists once its
 * manifest does, and a file that a manifest names never changes.
 */
public final class BackupDirectory {
  /** The version of the backups of feature levels 1 and 2. */
  private static final int FIRST_FORMAT_VERSION = 1;

  private static final int FORMAT_VERSION = 2;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final Pattern MANIFEST_NAME = Pattern.compile("(\\d{6,9})\\.manifest");
  private static final Pattern FILE_NAME = Pattern.compile("[0-9a-z][0-9a-z.-]*");

  private final Path path;

  public BackupDirectory(Path path) {
    this.path = path;
  }

  static String formatFileName(int number, String suffix) {
    return String.format(Locale.ROOT, "%06d.%s", number, suffix);
  }

  public static List<BackupFile> listFiles(BackupManifest manifest) {
    List<BackupFile> files = new ArrayList<>(manifest.getReleaseFilesList());
    files.add(manifest.getMetadataFile());
    for (PartitionBackup partition : manifest.getPartitionsList()) {
      files.addAll(partition.getRecordFilesList());
      files.add(partition.getStateFile());
      partition.getRowsList().forEach(rows -> files.add(rows.getFile()));
      files.add(partition.getCatalogFile());
    }
    return files;
  }

  /** Creates the directory, and excludes other writers until the returned channel is closed. */
  public FileChannel lockDirectory() throws IOException {
    DiskDirectory.open(path);
    PrivateFiles.restrictDirectory(path);
    FileChannel channel =
        PrivateFiles.openChannel(
            path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new PinlogException(ErrorCode.CONFLICT, "Another backup is writing to " + path);
    }
    return channel;
  }

  /** Returns 0 if no backup is complete. */
  int findLatestNumber() throws IOException {
    try (Stream<Path> files = Files.list(path)) {
      return files
          .map(file -> MANIFEST_NAME.matcher(file.getFileName().toString()))
          .filter(Matcher::matches)
          .mapToInt(matcher -> Integer.parseInt(matcher.group(1)))
          .max()
          .orElse(0);
    }
  }

  /** A {@code number} of 0 selects the latest backup. */
  public BackupManifest readManifest(int number) throws IOException {
    int latestNumber = findLatestNumber();
    int selectedNumber = number == 0 ? latestNumber : number;
    Path file = path.resolve(formatFileName(selectedNumber, "manifest"));
    if (Files.notExists(file)) {
      throw new PinlogException(
          ErrorCode.NOT_FOUND,
          "Directory %s has no complete backup%s"
              .formatted(path, number == 0 ? "" : " with number " + number));
    }
    try {
      // Reading needs no write access.
      byte[] bytes = Files.readAllBytes(file);
      int version =
          Math.clamp(ChecksummedFile.decodeVersion(bytes), FIRST_FORMAT_VERSION, FORMAT_VERSION);
      return BackupManifest.parseFrom(openManifest(selectedNumber, version).decodeContent(bytes));
    } catch (CorruptDataException | IOException e) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "The backup is unusable. Cannot read %s: %s"
              .formatted(file, e instanceof FileSystemException ? e : e.getMessage()),
          e);
    }
  }

  void writeManifest(BackupManifest manifest) throws IOException {
    DiskDirectory.open(path).syncDirectory();
    openManifest(manifest.getNumber(), FORMAT_VERSION).saveContent(manifest.toByteArray());
  }

  /** Writes and syncs the commands that {@code producer} passes to its argument. */
  BackupFile writeCommands(String name, Consumer<Consumer<RestoreCommand.Builder>> producer)
      throws IOException {
    try (OutputStream file = PrivateFiles.openOutput(resolveFile(name));
        OutputStream output =
            new BufferedOutputStream(new FastGzipOutputStream(file), BUFFER_BYTES)) {
      producer.accept(
          command -> {
            try {
              command.build().writeDelimitedTo(output);
            } catch (IOException e) {
              throw new UncheckedIOException(
                  "Cannot write " + resolveFile(name) + ": " + e.getMessage(), e);
            }
          });
    }
    return syncFile(name);
  }

  /** Replaces the file atomically, because any earlier manifest may name it with this content. */
  BackupFile writeBytes(String name, byte[] content) throws IOException {
    String temporaryName = name + ".tmp";
    try (OutputStream file = PrivateFiles.openOutput(resolveFile(temporaryName))) {
      file.write(content);
    }
    BackupFile written = syncFile(temporaryName);
    DiskDirectory.open(path).renameFile(temporaryName, name);
    return written.toBuilder().setName(name).build();
  }

  void readCommands(BackupFile file, Consumer<RestoreCommand> consumer) throws IOException {
    try (InputStream compressed = Files.newInputStream(resolveFile(file.getName()));
        InputStream input =
            new BufferedInputStream(new GZIPInputStream(compressed, BUFFER_BYTES), BUFFER_BYTES)) {
      RestoreCommand command;
      while ((command = RestoreCommand.parseDelimitedFrom(input)) != null) {
        consumer.accept(command);
      }
    }
  }

  byte[] readBytes(BackupFile file) throws IOException {
    return Files.readAllBytes(resolveFile(file.getName()));
  }

  /** Refuses a backup with a missing or truncated file, without reading the files. */
  private void checkFileSizes(BackupManifest manifest) throws IOException {
    for (BackupFile file : listFiles(manifest)) {
      Path filePath = resolveFile(file.getName());
      checkFile(
          file,
          file.getSizeBytes() + " bytes",
          Files.exists(filePath) ? Files.size(filePath) + " bytes" : "no file");
    }
  }

  public void verifyFiles(BackupManifest manifest) throws IOException {
    checkFileSizes(manifest);
    Parallel.runAll(
        listFiles(manifest),
        file ->
            checkFile(
                file,
                "SHA-256 " + Hashes.formatHex(file.getSha256()),
                "SHA-256 " + Hashes.formatHex(hashFile(file.getName()))));
  }

  private void checkFile(BackupFile file, String expected, String found) {
    if (!expected.equals(found)) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Backup file %s is damaged: expected %s, found %s"
              .formatted(resolveFile(file.getName()), expected, found));
    }
  }

  private BackupFile syncFile(String name) throws IOException {
    try (FileChannel channel = FileChannel.open(resolveFile(name), StandardOpenOption.WRITE)) {
      channel.force(true);
      return BackupFile.newBuilder()
          .setName(name)
          .setSizeBytes(channel.size())
          .setSha256(hashFile(name))
          .build();
    }
  }

  private ByteString hashFile(String name) throws IOException {
    MessageDigest digest = Hashes.createSha256();
    try (InputStream input =
        new DigestInputStream(Files.newInputStream(resolveFile(name)), digest)) {
      input.transferTo(OutputStream.nullOutputStream());
    }
    return ByteString.copyFrom(digest.digest());
  }

  private Path resolveFile(String name) {
    if (!FILE_NAME.matcher(name).matches()) {
      throw new PinlogException(
          ErrorCode.INVALID_ARGUMENT,
          "Expected a backup file name that matches %s, found %.200s".formatted(FILE_NAME, name));
    }
    return path.resolve(name);
  }

  private ChecksummedFile openManifest(int number, int formatVersion) throws IOException {
    return new ChecksummedFile(
        DiskDirectory.open(path), formatFileName(number, "manifest"), formatVersion);
  }

  private static final class FastGzipOutputStream extends GZIPOutputStream {
    FastGzipOutputStream(OutputStream output) throws IOException {
      super(output, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
