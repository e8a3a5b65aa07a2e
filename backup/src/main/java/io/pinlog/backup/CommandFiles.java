package io.pinlog.backup;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import io.pinlog.api.DurableFiles;
import io.pinlog.api.Hashes;
import io.pinlog.api.PrivateFiles;
import io.pinlog.api.v1.BackupFile;
import io.pinlog.api.v1.RestoreCommand;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.function.Consumer;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Files of restore commands: the metadata of every backup, and all below feature level 4. */
final class CommandFiles {
  private static final int BUFFER_BYTES = 64 << 10;

  private CommandFiles() {}

  /** Writes and syncs the commands that {@code producer} passes to its argument. */
  static BackupFile writeFile(
      Path directory, String name, Consumer<Consumer<RestoreCommand.Builder>> producer)
      throws IOException {
    Path path = directory.resolve(name);
    MessageDigest digest = Hashes.createSha256();
    try (OutputStream file = new DigestOutputStream(PrivateFiles.openOutput(path), digest)) {
      encodeCommands(file, producer);
    } catch (UncheckedIOException e) {
      throw new IOException(
          "Cannot write " + path + ": " + Throwables.getRootCause(e).getMessage(), e);
    }
    DurableFiles.syncPath(path);
    return BackupFile.newBuilder()
        .setName(name)
        .setSizeBytes(Files.size(path))
        .setSha256(ByteString.copyFrom(digest.digest()))
        .build();
  }

  /** Closes {@code target}. */
  static void encodeCommands(
      OutputStream target, Consumer<Consumer<RestoreCommand.Builder>> producer) throws IOException {
    try (OutputStream output =
        new BufferedOutputStream(new FastGzipOutputStream(target), BUFFER_BYTES)) {
      producer.accept(
          command -> {
            try {
              command.build().writeDelimitedTo(output);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    }
  }

  /** The file must have been verified. */
  static void readCommands(
      BackupLocation location, BackupFile file, Consumer<RestoreCommand> consumer)
      throws IOException {
    try (InputStream compressed = location.openFile(file);
        InputStream input =
            new BufferedInputStream(new GZIPInputStream(compressed, BUFFER_BYTES), BUFFER_BYTES)) {
      RestoreCommand command;
      while ((command = RestoreCommand.parseDelimitedFrom(input)) != null) {
        consumer.accept(command);
      }
    }
  }

  private static final class FastGzipOutputStream extends GZIPOutputStream {
    FastGzipOutputStream(OutputStream output) throws IOException {
      super(output, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
