package io.pinlog.importer;

import io.pinlog.api.Imports;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ImportProgress;
import io.pinlog.importer.environment.ImportEnvironment;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shows that the importer is running while no session reports its progress: while it starts,
 * retries or cleans up.
 */
final class LivenessReporter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LivenessReporter.class);
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  private final ImportEnvironment environment;
  private final ImportOwnership ownership;
  private final ExecutorService thread;
  private volatile String waitDescription = "";

  LivenessReporter(ImportEnvironment environment, ImportOwnership ownership) {
    this.environment = environment;
    this.ownership = ownership;
    this.thread = Executors.newThreadPerTaskExecutor(environment.getThreadFactory());
    thread.execute(this::reportUntilInterrupted);
  }

  void setWaitDescription(String description) {
    waitDescription = description;
  }

  @Override
  public void close() {
    thread.shutdownNow();
    thread.close();
  }

  private void reportUntilInterrupted() {
    try {
      while (true) {
        environment.sleepFor(INTERVAL);
        reportIfSilent();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void reportIfSilent() {
    try {
      if (isSilent(ownership.readProgress())) {
        ownership.updateProgress(
            progress -> {
              if (isSilent(progress.build())) {
                progress.setAliveTimeMs(environment.getTimeMs()).setWaitingFor(waitDescription);
              }
            });
      }
    } catch (PinlogException e) {
      LOG.debug("Cannot report that the importer is running: {}", e.getMessage());
    }
  }

  private boolean isSilent(ImportProgress progress) {
    return !Imports.hasEnded(progress)
        && !progress.hasFailure()
        && environment.getTimeMs() - progress.getReportTimeMs() > INTERVAL.toMillis();
  }
}
