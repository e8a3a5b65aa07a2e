package io.pinlog.api;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** Creates files and directories that only their owner can read, whatever the umask. */
public final class PrivateFiles {
  private PrivateFiles() {}

  public static FileChannel openChannel(Path file, OpenOption... options) throws IOException {
    return FileChannel.open(file, Set.of(options), createAttributes(file, "rw-------"));
  }

  /** Creates or truncates {@code file}. */
  public static OutputStream openOutput(Path file) throws IOException {
    return Channels.newOutputStream(
        openChannel(
            file,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.WRITE));
  }

  public static Path createDirectories(Path directory) throws IOException {
    return Files.createDirectories(directory, createAttributes(directory, "rwx------"));
  }

  /** Closes an existing directory, with the files that it already has, to other users. */
  public static void restrictDirectory(Path directory) throws IOException {
    // Only the owner may change the mode. Another owner, such as a mounted volume's, has chosen it.
    if (Files.getOwner(directory).getName().equals(System.getProperty("user.name"))
        && supportsPermissions(directory)) {
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    }
  }

  /** Returns false if the mode of {@code path} gives a user other than its owner any access. */
  public static boolean isPrivate(Path path) throws IOException {
    return !supportsPermissions(path)
        || PosixFilePermissions.toString(Files.getPosixFilePermissions(path)).endsWith("------");
  }

  private static FileAttribute<?>[] createAttributes(Path path, String permissions) {
    return supportsPermissions(path)
        ? new FileAttribute<?>[] {
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions))
        }
        : new FileAttribute<?>[0];
  }

  private static boolean supportsPermissions(Path path) {
    return path.getFileSystem().supportedFileAttributeViews().contains("posix");
  }
}
