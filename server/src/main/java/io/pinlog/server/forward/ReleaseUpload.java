package io.pinlog.server.forward;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.PrivateFiles;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ReleaseManifest;
import io.pinlog.client.DeployClient;
import io.pinlog.client.Futures;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A JAR that a client is sending. It is spooled to a file, because it may be larger than the heap
 * and its hash is needed before the first chunk can be stored. Thread-safe; methods block.
 */
public final class ReleaseUpload implements AutoCloseable {
  private final Path directory;
  private final DeployClient deploys;
  private final Runnable closeListener;
  private @Nullable FileChannel file;
  private long size;
  private boolean closed;

  ReleaseUpload(Path directory, DeployClient deploys, Runnable closeListener) {
    this.directory = directory;
    this.deploys = deploys;
    this.closeListener = closeListener;
  }

  public static void checkSize(long byteCount) {
    if (byteCount > Protocol.MAX_RELEASE_BYTES) {
      throw new PinlogException(
          ErrorCode.LIMIT_EXCEEDED,
          "Expected a release of at most %d bytes, found at least %d"
              .formatted(Protocol.MAX_RELEASE_BYTES, byteCount));
    }
  }

  public synchronized void appendBytes(ByteString bytes) {
    size += bytes.size();
    checkSize(size);
    try {
      bytes.writeTo(Channels.newOutputStream(openFile()));
    } catch (IOException e) {
      throw createSpoolError(e);
    }
  }

  /** Stores the appended bytes in the cluster. */
  public synchronized ReleaseManifest storeRelease() {
    try (Arena arena = Arena.ofShared()) {
      ByteBuffer jar = openFile().map(FileChannel.MapMode.READ_ONLY, 0, size, arena).asByteBuffer();
      return Futures.await(deploys.uploadRelease(() -> jar));
    } catch (IOException e) {
      throw createSpoolError(e);
    }
  }

  /** Deletes the spool file. Idempotent. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    closeListener.run();
    try {
      if (file != null) {
        file.close();
      }
    } catch (IOException e) {
      throw createSpoolError(e);
    }
  }

  private FileChannel openFile() throws IOException {
    if (closed) {
      throw new IOException("The upload was cancelled");
    } else if (file == null) {
      // On Linux the file is unlinked at once, so a crash leaves nothing behind.
      file =
          PrivateFiles.openChannel(
              directory.resolve(UUID.randomUUID() + ".spool"),
              CREATE_NEW,
              READ,
              WRITE,
              DELETE_ON_CLOSE);
    }
    return file;
  }

  private static PinlogException createSpoolError(IOException cause) {
    return new PinlogException(
        ErrorCode.UNAVAILABLE, "Cannot spool the release: " + cause.getMessage(), cause);
  }
}
