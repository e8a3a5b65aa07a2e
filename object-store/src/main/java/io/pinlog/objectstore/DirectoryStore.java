package io.pinlog.objectstore;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import io.pinlog.api.DurableFiles;
import io.pinlog.api.PrivateFiles;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** Stores each object as a file that only its owner can read. */
record DirectoryStore(Path root) implements ObjectStore {
  /** Bounds the native buffer of a transfer. */
  private static final int BUFFER_BYTES = 1 << 20;

  /** Bounds the unsynced data behind which the log of a node on the same disk can queue. */
  private static final int SYNC_INTERVAL_BYTES = 4 * BUFFER_BYTES;

  private interface Publisher {
    void publishFile(Path temporary, Path file) throws IOException;
  }

  @Override
  public void putObjectOnce(String name, byte[] content) throws IOException {
    writeObject(
        name,
        content,
        (temporary, file) -> Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE));
  }

  /** Only a lock makes it atomic: not every file system that holds backups has hard links. */
  @Override
  public boolean createObject(String name, byte[] content) throws IOException {
    try {
      writeObject(name, content, Files::move);
      return true;
    } catch (FileAlreadyExistsException e) {
      return false;
    }
  }

  private void writeObject(String name, byte[] content, Publisher publisher) throws IOException {
    Path file = root.resolve(name);
    createDirectory(requireNonNull(file.getParent()));
    Path temporary = Path.of(file + "." + UUID.randomUUID() + ".tmp");
    try {
      try (FileChannel channel =
          PrivateFiles.openChannel(
              temporary, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
        OutputStream output = Channels.newOutputStream(channel);
        for (int offset = 0; offset < content.length; offset += BUFFER_BYTES) {
          if (offset > 0 && offset % SYNC_INTERVAL_BYTES == 0) {
            channel.force(false);
          }
          output.write(content, offset, Math.min(BUFFER_BYTES, content.length - offset));
        }
        channel.force(true);
      }
      publisher.publishFile(temporary, file);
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
  public Optional<byte[]> findObjectOnce(String name) throws IOException {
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
  public List<ObjectInfo> describeObjects(String directory) throws IOException {
    List<ObjectInfo> objects = new ArrayList<>();
    for (Path file : listFiles(root.resolve(directory), "")) {
      try {
        BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
        objects.add(
            new ObjectInfo(
                root.relativize(file).toString(),
                attributes.size(),
                attributes.lastModifiedTime().toInstant()));
      } catch (NoSuchFileException _) {
        // A temporary file has got its final name.
      }
    }
    return objects;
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
    return listFiles(requireNonNull(prefix.getParent()), prefix.toString());
  }

  private static List<Path> listFiles(Path directory, String pathPrefix) throws IOException {
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(directory, file -> file.toString().startsWith(pathPrefix))) {
      return ImmutableList.copyOf(files);
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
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
