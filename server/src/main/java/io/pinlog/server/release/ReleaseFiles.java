package io.pinlog.server.release;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.pinlog.api.DurableFiles;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.PrivateFiles;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.WriteChunkRequest;
import io.pinlog.client.ReleaseClient;
import io.pinlog.storage.DiskSpace;
import io.pinlog.storage.PageCache;
import io.pinlog.storage.runs.directory.DiskRunDirectory;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SyncFailedException;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A directory of JARs named by their SHA-256. A file gets its final name only after it is verified
 * and synced. Thread-safe; every method blocks.
 */
final class ReleaseFiles {
  private static final Logger LOG = LoggerFactory.getLogger(ReleaseFiles.class);

  private final Path directory;
  private final LongSupplier reserveBytes;
  private final Consumer<Throwable> fatalErrorHandler;

  /** The size of the last JAR that could not be fetched for lack of space, or 0 once there is. */
  private volatile long refusedBytes;

  /** An upload must leave {@code reserveBytes} free. */
  ReleaseFiles(Path directory, LongSupplier reserveBytes, Consumer<Throwable> fatalErrorHandler)
      throws IOException {
    this.fatalErrorHandler = fatalErrorHandler;
    this.reserveBytes = reserveBytes;
    this.directory = PrivateFiles.createDirectories(directory.toAbsolutePath());
    syncPath(this.directory.resolve(".."));
    deleteUploads(Instant.MAX);
  }

  /** Does not block. */
  boolean isOutOfSpace() {
    return refusedBytes > 0;
  }

  void recheckSpace() throws IOException {
    if (isOutOfSpace() && hasSpace(refusedBytes)) {
      refusedBytes = 0;
    }
  }

  boolean containsRelease(ByteString release) {
    return Files.exists(getPath(release, ".jar"));
  }

  /** Returns the stored releases, including those whose copy was found corrupt. */
  Set<ByteString> listReleases() throws IOException {
    Set<ByteString> releases = new HashSet<>();
    for (Path path : MoreFiles.listFiles(directory)) {
      if (directory.relativize(path).toString().matches("[0-9a-f]{64}\\.(jar|corrupt)")) {
        releases.add(ByteString.fromHex(MoreFiles.getNameWithoutExtension(path)));
      }
    }
    return releases;
  }

  /** Returns whether the JAR is present and intact. A corrupt one is renamed, so it is missing. */
  boolean verifyRelease(ByteString release) throws IOException {
    Path path = getPath(release, ".jar");
    try {
      if (hasHash(path, release)) {
        return true;
      }
      synchronized (this) {
        // A repair may have replaced the file since it was hashed.
        if (hasHash(path, release)) {
          return true;
        }
        LOG.warn("{} is corrupt and will be fetched from a peer", path);
        Files.move(path, getPath(release, ".corrupt"), ATOMIC_MOVE);
        return false;
      }
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  /** Makes the next verification read the JAR from the disk. */
  void evictRelease(ByteString release) {
    if (DiskRunDirectory.IS_LINUX) {
      PageCache.evictFile(getPath(release, ".jar"));
    }
  }

  synchronized void deleteCorruptCopy(ByteString release) throws IOException {
    Files.deleteIfExists(getPath(release, ".corrupt"));
  }

  synchronized void deleteRelease(ByteString release) throws IOException {
    deleteCorruptCopy(release);
    // The worker writes this file.
    Files.deleteIfExists(getPath(release, ".index"));
    Files.deleteIfExists(getPath(release, ".jar"));
  }

  long getSize(ByteString release) throws IOException {
    return Files.size(getPath(release, ".jar"));
  }

  ByteString readChunk(ByteString release, long offset) throws IOException {
    long size = getSize(release);
    if (offset < 0 || offset > size) {
      throw createInvalidArgument(release, "an offset in 0.." + size, offset);
    }
    try (InputStream input = Files.newInputStream(getPath(release, ".jar"))) {
      input.skipNBytes(offset);
      return ByteString.copyFrom(input.readNBytes(ReleaseClient.CHUNK_BYTES));
    }
  }

  /** Returns true if {@code chunk} completed the JAR. A failure discards the whole upload. */
  boolean writeChunk(ByteString release, WriteChunkRequest chunk) throws IOException {
    Path upload = getPath(release, "-%016x.upload".formatted(chunk.getUploadId()));
    try {
      validateChunk(release, chunk, Files.exists(upload) ? Files.size(upload) : 0);
      try (OutputStream output =
          Channels.newOutputStream(PrivateFiles.openChannel(upload, CREATE, APPEND))) {
        chunk.getData().writeTo(output);
      }
      if (chunk.getOffset() + chunk.getData().size() < chunk.getTotalSize()) {
        return false;
      }
      ByteString hash = computeHash(upload);
      if (!hash.equals(release)) {
        throw createInvalidArgument(release, "content with this SHA-256", Hashes.formatHex(hash));
      }
      checkArchive(release, upload);
      syncPath(upload);
      synchronized (this) {
        Files.move(upload, getPath(release, ".jar"), ATOMIC_MOVE);
        Files.deleteIfExists(getPath(release, ".corrupt"));
      }
      syncDirectory();
      return true;
    } catch (IOException | PinlogException e) {
      Files.deleteIfExists(upload);
      throw e;
    }
  }

  /** The node needs a JAR that it fetches, whereas an uploaded one may never be deployed. */
  boolean writeFetchedChunk(ByteString release, WriteChunkRequest chunk) throws IOException {
    try {
      return writeChunk(release, chunk);
    } catch (IOException | PinlogException e) {
      if (DiskSpace.hasNoSpaceMessage(e)
          || (e instanceof PinlogException refusal && refusal.getCode() == ErrorCode.DISK_FULL)) {
        refusedBytes = chunk.getTotalSize();
      }
      throw e;
    }
  }

  /** Makes the names of the JARs durable. */
  void syncDirectory() throws IOException {
    syncPath(directory);
  }

  /** Deletes the unfinished uploads that were last written before {@code cutoff}. */
  void deleteUploads(Instant cutoff) throws IOException {
    try (DirectoryStream<Path> uploads = Files.newDirectoryStream(directory, "*.upload")) {
      for (Path upload : uploads) {
        if (Instant.ofEpochMilli(upload.toFile().lastModified()).isBefore(cutoff)) {
          Files.deleteIfExists(upload);
        }
      }
    }
  }

  private void validateChunk(ByteString release, WriteChunkRequest chunk, long expectedOffset)
      throws IOException {
    if (chunk.getTotalSize() > Protocol.MAX_RELEASE_BYTES) {
      throw new PinlogException(
          ErrorCode.LIMIT_EXCEEDED,
          "Expected a release of at most %d bytes, found %d"
              .formatted(Protocol.MAX_RELEASE_BYTES, chunk.getTotalSize()));
    }
    if (chunk.getOffset() != expectedOffset) {
      throw createInvalidArgument(release, "offset " + expectedOffset, chunk.getOffset());
    }
    long end = expectedOffset + chunk.getData().size();
    if (end > chunk.getTotalSize()) {
      throw createInvalidArgument(release, "a total_size of at least " + end, chunk.getTotalSize());
    }
    if (expectedOffset == 0 && !hasSpace(chunk.getTotalSize())) {
      throw new PinlogException(
          ErrorCode.DISK_FULL,
          "The node has no disk space for a release of %d bytes".formatted(chunk.getTotalSize()));
    }
  }

  private boolean hasSpace(long sizeBytes) throws IOException {
    return Files.getFileStore(directory).getUsableSpace() >= sizeBytes + reserveBytes.getAsLong();
  }

  private static void checkArchive(ByteString release, Path path) throws IOException {
    try {
      new ZipFile(path.toFile()).close();
    } catch (ZipException | EOFException e) {
      throw new PinlogException(
          ErrorCode.RELEASE_REFUSED,
          "Release %s is not a JAR file: %s".formatted(Hashes.formatHex(release), e.getMessage()),
          e);
    }
  }

  private Path getPath(ByteString release, String suffix) {
    return directory.resolve(Hashes.formatHex(release) + suffix);
  }

  private static PinlogException createInvalidArgument(
      ByteString release, String expected, Object found) {
    return new PinlogException(
        ErrorCode.INVALID_ARGUMENT,
        "Release %s: expected %s, found %s".formatted(Hashes.formatHex(release), expected, found));
  }

  /** A file that opens but cannot be read, as with a bad sector, is corrupt. */
  private static boolean hasHash(Path path, ByteString release) throws IOException {
    try {
      return computeHash(path).equals(release);
    } catch (FileSystemException | ClosedChannelException e) {
      throw e;
    } catch (IOException e) {
      LOG.warn("Cannot read {}: {}", path, e.toString());
      return false;
    }
  }

  private static ByteString computeHash(Path path) throws IOException {
    try (var input = new DigestInputStream(Files.newInputStream(path), Hashes.createSha256())) {
      input.transferTo(OutputStream.nullOutputStream());
      return ByteString.copyFrom(input.getMessageDigest().digest());
    }
  }

  /** A failed fsync is fatal, because a repeated one can succeed without writing anything. */
  private void syncPath(Path path) throws IOException {
    try {
      DurableFiles.syncPath(path);
    } catch (SyncFailedException e) {
      fatalErrorHandler.accept(e);
      throw e;
    }
  }
}
