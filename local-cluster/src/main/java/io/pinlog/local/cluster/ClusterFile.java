package io.pinlog.local.cluster;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.pinlog.api.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The content of {@code cluster.json} in a local cluster's directory. */
public record ClusterFile(List<Node> nodes) {
  private static final String FILE_NAME = "cluster.json";
  private static final ObjectMapper MAPPER = new ObjectMapper();

  /** {@code pid} is the store process; {@code command} starts the node again in the foreground. */
  public record Node(
      String id,
      String address,
      String httpAddress,
      long pid,
      String dataDirectory,
      List<String> command) {}

  public static boolean existsIn(Path directory) {
    return Files.exists(directory.resolve(FILE_NAME));
  }

  public static ClusterFile readFrom(Path directory) {
    try {
      return MAPPER.readValue(Files.readAllBytes(directory.resolve(FILE_NAME)), ClusterFile.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void writeTo(Path directory) {
    try {
      Path temporaryFile = directory.resolve(FILE_NAME + ".tmp");
      Files.writeString(
          temporaryFile, MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n");
      DurableFiles.moveFile(temporaryFile, directory.resolve(FILE_NAME), ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
