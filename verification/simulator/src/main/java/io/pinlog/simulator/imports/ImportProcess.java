package io.pinlog.simulator.imports;

import io.pinlog.api.Failures;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.client.Futures;
import io.pinlog.importer.config.ImportMapping;
import io.pinlog.importer.environment.ImportEnvironment;
import io.pinlog.importer.source.ChangeSource;
import io.pinlog.simulator.kernel.Scheduler;
import io.pinlog.simulator.workflow.ProcessThreads;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/**
 * One importer, watchdog or operator: its threads, and its connections to the cluster and the
 * source.
 */
final class ImportProcess implements ImportEnvironment, RequestExecutor {
  private static final long INITIAL_WALL_CLOCK_MS = 1_800_000_000_000L;
  private static final long RETRY_INTERVAL_MS = 300;
  private static final int MAX_ATTEMPT_COUNT = 12;

  @FunctionalInterface
  interface Program {
    void runProgram(ImportProcess process) throws IOException, InterruptedException;
  }

  private final ImportSimulation simulation;
  private final Scheduler scheduler;
  private long pausedUntilMs;
  private long requestedPauseMs;
  private boolean killed;
  final ProcessThreads threads;
  private final Thread mainThread;

  ImportProcess(ImportSimulation simulation, Program program) {
    this.simulation = simulation;
    this.scheduler = simulation.scheduler;
    this.threads = new ProcessThreads(scheduler, () -> pausedUntilMs);
    this.mainThread = threads.getFactory().newThread(() -> runMain(program));
    mainThread.start();
  }

  void pauseProcess(long durationMs) {
    pausedUntilMs = scheduler.getTimeMillis() + durationMs;
  }

  /** Makes the process pause for {@code durationMs} before it next removes the source's feed. */
  void requestPause(long durationMs) {
    requestedPauseMs = durationMs;
  }

  void pauseIfRequested() {
    if (requestedPauseMs > 0) {
      CompletableFuture<Boolean> resumed = new CompletableFuture<>();
      scheduler.scheduleTask(requestedPauseMs, () -> resumed.complete(true));
      requestedPauseMs = 0;
      Futures.await(resumed);
    }
  }

  /** The process sends nothing more. Its messages in flight still arrive. */
  void killProcess() {
    killed = true;
    mainThread.interrupt();
  }

  boolean isKilled() {
    return killed;
  }

  boolean isRunning() {
    return !killed && mainThread.isAlive();
  }

  @Override
  public CompletableFuture<Response> execute(Request request) {
    if (request.hasCheckMapping()) {
      return simulation.worker.checkMapping(this, request.getCheckMapping());
    }
    CompletableFuture<Response> result = new CompletableFuture<>();
    if (request.hasCluster()) {
      result.complete(simulation.createMapResponse());
    } else {
      Request numbered = replaceRandomIds(request);
      // Shows at once a random value that would change the run only in rare seeds.
      scheduler.writeTrace(
          () ->
              "request with checksum %08x"
                  .formatted(Hashes.computeCrc32c(numbered.toByteString())));
      sendAttempt(numbered, result, 0);
    }
    return result;
  }

  @Override
  public long getTimeMs() {
    return INITIAL_WALL_CLOCK_MS + scheduler.getTimeMillis();
  }

  @Override
  public long getNanoTime() {
    return TimeUnit.MILLISECONDS.toNanos(scheduler.getTimeMillis());
  }

  @Override
  public long drawRandomId() {
    return scheduler.random.nextLong();
  }

  @Override
  public void awaitCompletion(CompletableFuture<?> future, Duration timeout)
      throws InterruptedException {
    threads.awaitCompletion(future, Math.max(0, timeout.toMillis()));
  }

  @Override
  public ThreadFactory getThreadFactory() {
    return threads.getFactory();
  }

  @Override
  public ChangeSource createSource(ImportMapping mapping) {
    return new SourceConnection(simulation, this);
  }

  /** The clients draw these IDs from the JVM's random source, and stored bytes affect the run. */
  private Request replaceRandomIds(Request request) {
    Request.Builder numbered = request.toBuilder();
    if (request.hasMetadataCommand()) {
      numbered.getMetadataCommandBuilder().setRequestId(simulation.createRequestId());
    } else if (request.getStoreCommand().hasHandoff()) {
      numbered
          .getStoreCommandBuilder()
          .getHandoffBuilder()
          .setRequestId(simulation.createRequestId());
    }
    return numbered.build();
  }

  private void runMain(Program program) {
    try {
      program.runProgram(this);
    } catch (IOException | InterruptedException | PinlogException e) {
      ImportInvariant.NO_UNEXPECTED_FAILURE.checkCondition(killed, e.toString());
    }
  }

  /** Repeats an unanswered request, so a delayed copy can be applied long after the response. */
  private void sendAttempt(Request request, CompletableFuture<Response> result, int attempt) {
    if (result.isDone()) {
      return;
    }
    if (killed || attempt == MAX_ATTEMPT_COUNT) {
      scheduler.scheduleTask(
          1,
          () ->
              deliverResponse(
                  Failures.createResponse(ErrorCode.UNAVAILABLE, "The request timed out"), result));
      return;
    }
    scheduler.scheduleTask(RETRY_INTERVAL_MS, () -> sendAttempt(request, result, attempt + 1));
    scheduler.scheduleTask(
        simulation.drawMessageDelayMs(),
        () ->
            simulation.deliverRequest(
                request,
                response -> {
                  if (!response.hasFailure()
                      || !Failures.isRetryable(response.getFailure().getCode())) {
                    scheduler.scheduleTask(
                        simulation.drawMessageDelayMs(), () -> deliverResponse(response, result));
                  }
                }));
  }

  private void deliverResponse(Response response, CompletableFuture<Response> result) {
    threads.startThread(
        response.hasFailure()
            ? () -> result.completeExceptionally(new PinlogException(response.getFailure()))
            : () -> result.complete(response));
  }
}
