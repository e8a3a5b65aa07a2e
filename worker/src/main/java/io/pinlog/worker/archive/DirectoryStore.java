package io.pinlog.worker.archive;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import io.pinlog.api.DurableFiles;
import io.pinlog.api.PrivateFiles;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** Stores each object as a file that only its owner can read. */
record DirectoryStore(Path root) implements ObjectStore {
  @Override
  public void putObject(String name, byte[] content) throws IOException {
    Path file = root.resolve(name);
    Path directory = requireNonNull(file.getParent());
    createDirectory(directory);
    Path temporary = Path.of(file + "." + UUID.randomUUID() + ".tmp");
    try {
      try (FileChannel channel =
          PrivateFiles.openChannel(
              temporary, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
        Channels.newOutputStream(channel).write(content);
        channel.force(true);
      }
      Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporary);
    }
    syncObject(name);
  }

  /** The content is synced before the file gets its name. */
  @Override
  public void syncObject(String name) throws IOException {
    // Another writer may have created a parent without having synced it yet.
    for (Path parent = root.resolve(name).getParent();
        parent != null && parent.startsWith(root);
        parent = parent.getParent()) {
      DurableFiles.syncPath(parent);
    }
  }

  @Override
  public Optional<byte[]> findObject(String name) throws IOException {
    try {
      return Optional.of(Files.readAllBytes(root.resolve(name)));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  @Override
  public List<String> listObjects(String namePrefix) throws IOException {
    return listFiles(root.resolve(namePrefix)).stream()
        .map(file -> root.relativize(file).toString())
        .toList();
  }

  @Override
  public boolean hasObjects(String namePrefix) throws IOException {
    return !listFiles(root.resolve(namePrefix)).isEmpty();
  }

  @Override
  public void deleteObjects(String namePrefix) throws IOException {
    Path prefix = root.resolve(namePrefix);
    for (Path file : listFiles(prefix)) {
      Files.deleteIfExists(file);
    }
    Path directory = requireNonNull(prefix.getParent());
    if (!Files.notExists(directory)) {
      DurableFiles.syncPath(directory);
    }
  }

  private static List<Path> listFiles(Path prefix) throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(
            requireNonNull(prefix.getParent()),
            file -> file.toString().startsWith(prefix.toString()))) {
      return ImmutableList.copyOf(files);
    } catch (NoSuchFileException e) {
      return List.of();
    }
  }

  /** Never creates the root, whose absence may mean that its file system is not mounted. */
  private void createDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(root)) {
      throw new NoSuchFileException(root.toString(), null, "expected an existing directory");
    }
    PrivateFiles.createDirectories(directory);
  }
}
