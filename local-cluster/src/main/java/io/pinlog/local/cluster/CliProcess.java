package io.pinlog.local.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.pinlog.client.Credentials;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** One {@code pinlog} command in its own process. It is killed on close and on JVM exit. */
public final class CliProcess implements AutoCloseable {
  private final List<String> arguments;
  private final Path outputFile;
  private final Path errorFile;
  private final Process process;
  private final Thread shutdownHook;

  /** The outcome of a command that has exited. */
  public record Result(List<String> arguments, int exitCode, String output, String errorOutput) {
    /** Throws unless the exit code is 0. */
    public Result requireSuccess() {
      if (exitCode != 0) {
        throw new IllegalStateException(
            "pinlog %s exited with code %d: %s"
                .formatted(String.join(" ", arguments), exitCode, errorOutput));
      }
      return this;
    }

    public JsonNode parseJson() {
      try {
        return new ObjectMapper().readTree(output);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Starts the command, with its output in new files in {@code outputDirectory}. */
  public CliProcess(Path outputDirectory, Map<String, String> environment, String... arguments) {
    this(outputDirectory, environment, SmallJvms.COMMAND_OPTIONS, arguments);
  }

  public CliProcess(
      Path outputDirectory,
      Map<String, String> environment,
      List<String> javaOptions,
      String... arguments) {
    this.arguments = List.of(arguments);
    List<String> allOptions = Stream.concat(Stream.of("-Xmx2g"), javaOptions.stream()).toList();
    try {
      outputFile = Files.createTempFile(outputDirectory, "command-", ".out");
      errorFile = Path.of(outputFile + ".err");
      ProcessBuilder builder =
          new ProcessBuilder(Processes.createPinlogCommand(allOptions, this.arguments))
              .redirectInput(new File("/dev/null"))
              .redirectOutput(outputFile.toFile())
              .redirectError(errorFile.toFile());
      // The user's own credentials are for another cluster.
      builder.environment().remove(Credentials.CA_FILE_VARIABLE);
      builder.environment().remove(Credentials.TOKEN_VARIABLE);
      builder.environment().putAll(environment);
      process = builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    shutdownHook = new Thread(process::destroyForcibly);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  public ProcessHandle getHandle() {
    return process.toHandle();
  }

  public boolean isRunning() {
    return process.isAlive();
  }

  /** Waits for the command to exit. After {@code timeout}, kills it and throws. */
  public Result awaitResult(Duration timeout) {
    boolean exited = Polling.waitUntil(() -> !process.isAlive(), timeout);
    close();
    try {
      String errorOutput = Files.readString(errorFile);
      if (!exited) {
        throw new IllegalStateException(
            "pinlog %s did not exit within %s: %s"
                .formatted(String.join(" ", arguments), timeout, errorOutput));
      }
      return new Result(arguments, process.exitValue(), Files.readString(outputFile), errorOutput);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    // After the exit, onExit would wait for another process that has reused the PID.
    if (process.isAlive()) {
      process.destroyForcibly().onExit().join();
    }
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }
}
