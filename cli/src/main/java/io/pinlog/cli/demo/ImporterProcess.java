package io.pinlog.cli.demo;

import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.importer.ImportAdministrator;
import io.pinlog.importer.ImportStatus;
import io.pinlog.importer.config.ConfigurationParser;
import io.pinlog.local.cluster.CliProcess;
import io.pinlog.local.legacy.LegacyDatabase;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Runs {@code pinlog import start} for a {@link LegacyDatabase}, and reports its progress. */
public final class ImporterProcess implements AutoCloseable {
  private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);

  private final CliProcess process;
  private final ImportAdministrator administrator;
  private final Consumer<String> progressListener;
  private long lastProgressNanos = System.nanoTime();

  /** Returns once the import exists in the cluster. */
  public ImporterProcess(
      RequestExecutor executor,
      String addresses,
      Path logDirectory,
      Path configurationFile,
      Consumer<String> progressListener)
      throws IOException, InterruptedException {
    this(executor, addresses, logDirectory, configurationFile, List.of(), progressListener);
  }

  ImporterProcess(
      RequestExecutor executor,
      String addresses,
      Path logDirectory,
      Path configurationFile,
      List<String> javaOptions,
      Consumer<String> progressListener)
      throws IOException, InterruptedException {
    String importName = ConfigurationParser.parseFile(configurationFile).mapping().name();
    this.progressListener = progressListener;
    process =
        new CliProcess(
            logDirectory,
            Map.of(),
            javaOptions,
            "import",
            "start",
            configurationFile.toString(),
            "--address",
            addresses);
    administrator = awaitImport(executor, process, importName);
  }

  public ProcessHandle getHandle() {
    return process.getHandle();
  }

  public ImportStatus getStatus() {
    return administrator.getStatus();
  }

  /** Waits for {@code condition}, and throws if the importer fails first. */
  public ImportStatus awaitStatus(Predicate<ImportStatus> condition) throws InterruptedException {
    return administrator.awaitStatus(
        status -> {
          checkExitCode(process);
          if (System.nanoTime() - lastProgressNanos > PROGRESS_INTERVAL.toNanos()) {
            lastProgressNanos = System.nanoTime();
            progressListener.accept(status.formatSummary());
          }
          return condition.test(status);
        });
  }

  public void requestCutover() {
    administrator.requestCutover(getStatus().bucketCount());
  }

  public ImportStatus awaitCompletion() throws InterruptedException {
    ImportStatus completed = awaitStatus(status -> status.phase() == ImportStatus.Phase.COMPLETED);
    process.awaitResult(EXIT_TIMEOUT).requireSuccess();
    return completed;
  }

  @Override
  public void close() {
    process.close();
  }

  private static ImportAdministrator awaitImport(
      RequestExecutor executor, CliProcess process, String importName) throws InterruptedException {
    while (true) {
      checkExitCode(process);
      try {
        return new ImportAdministrator(executor, importName);
      } catch (PinlogException e) {
        if (e.getCode() != ErrorCode.NOT_FOUND) {
          throw e;
        }
      }
      Thread.sleep(Duration.ofMillis(20));
    }
  }

  private static void checkExitCode(CliProcess process) {
    if (!process.isRunning()) {
      process.awaitResult(EXIT_TIMEOUT).requireSuccess();
    }
  }
}
