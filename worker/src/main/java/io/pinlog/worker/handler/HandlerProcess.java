package io.pinlog.worker.handler;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HandlerMessage;
import io.pinlog.api.v1.HandlerRequest;
import io.pinlog.api.v1.HandlerResponse;
import io.pinlog.client.Futures;
import io.pinlog.worker.logic.ReleaseCache;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The worker's end of one handler process. Calls queue until the process has connected. */
final class HandlerProcess implements HandlerExecutor {
  private static final Logger LOG = LoggerFactory.getLogger(HandlerProcess.class);

  /**
   * Java cannot stop a thread, so a call that ignores its interrupt for this long ends the process.
   */
  private static final Duration INTERRUPT_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MIN_RESTART_DELAY = Duration.ofSeconds(1);

  private final String name;
  private final Function<ByteString, CompletableFuture<byte[]>> downloader;
  private final BlockingQueue<HandlerMessage> outgoing = new LinkedBlockingQueue<>();
  private final Cache<ByteString, Call> recentLoads =
      Caffeine.newBuilder().expireAfterWrite(Duration.ofMinutes(1)).executor(Runnable::run).build();
  private final Thread thread;

  // Guarded by this.
  private final Map<Long, CompletableFuture<HandlerResponse>> resultsByCallId = new HashMap<>();
  private long lastCallId;
  private boolean ended;
  private long restartNanos = System.nanoTime();

  private HandlerProcess(
      String name,
      Duration stepTimeout,
      Function<ByteString, CompletableFuture<byte[]>> downloader,
      Duration delay) {
    this.name = name;
    this.downloader = downloader;
    thread =
        Thread.ofPlatform()
            .name("handler-reader")
            .daemon()
            .unstarted(() -> superviseProcess(stepTimeout, delay));
  }

  /** Returns at once, and starts the process after {@code delay}. */
  static HandlerProcess start(
      String name,
      Duration stepTimeout,
      Function<ByteString, CompletableFuture<byte[]>> downloader,
      Duration delay) {
    HandlerProcess process = new HandlerProcess(name, stepTimeout, downloader, delay);
    process.thread.start();
    process.stopIfIdle(-1);
    return process;
  }

  @Override
  public synchronized Call startCall(HandlerRequest request) {
    if (ended) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE, "The handler process of " + name + " has ended");
    }
    long callId = ++lastCallId;
    CompletableFuture<HandlerResponse> result = new CompletableFuture<>();
    resultsByCallId.put(callId, result);
    outgoing.add(HandlerMessage.newBuilder().setCallId(callId).setRequest(request).build());
    return new Call(result, () -> interruptCall(callId, result));
  }

  @Override
  public void loadRelease(ByteString release) {
    Call load =
        recentLoads.get(
            release,
            _ -> {
              Call call =
                  startCall(
                      HandlerRequest.newBuilder()
                          .setRelease(release)
                          .setLoadRelease(Empty.getDefaultInstance())
                          .build());
              stopUnlessDone(call.result(), CALL_TIMEOUT);
              return call;
            });
    Futures.await(load.result().handle((_, _) -> true));
    try {
      load.getResponse();
    } catch (ProcessExitException e) {
      throw e.toFailure(ErrorCode.UNAVAILABLE);
    } catch (PinlogException e) {
      recentLoads.invalidate(release);
      // The worker has loaded this release, so the cause is the state of the process.
      throw new PinlogException(ErrorCode.UNAVAILABLE, e.getFailure().getMessage(), e);
    }
  }

  synchronized boolean hasEnded() {
    return ended;
  }

  synchronized Duration getRestartDelay() {
    return Duration.ofNanos(Math.max(0, restartNanos - System.nanoTime()));
  }

  /** Closes the socket, after which the process closes its handlers and exits. Does not block. */
  synchronized void stopProcess() {
    ended = true;
    thread.interrupt();
  }

  private synchronized void stopIfIdle(long previousCallId) {
    long callId = lastCallId;
    if (callId == previousCallId && resultsByCallId.isEmpty()) {
      stopProcess();
    } else if (!ended) {
      scheduleTask(() -> stopIfIdle(callId), ReleaseCache.IDLE_TIMEOUT);
    }
  }

  private void interruptCall(long callId, CompletableFuture<?> result) {
    outgoing.add(
        HandlerMessage.newBuilder()
            .setCallId(callId)
            .setInterrupt(Empty.getDefaultInstance())
            .build());
    stopUnlessDone(result, INTERRUPT_TIMEOUT);
  }

  private void stopUnlessDone(CompletableFuture<?> result, Duration timeout) {
    scheduleTask(
        () -> {
          if (!result.isDone() && !hasEnded()) {
            LOG.warn(
                "Stopping the handler process of {}: a call has not ended within {} s",
                name,
                timeout.toSeconds());
            stopProcess();
          }
        },
        timeout);
  }

  private static void scheduleTask(Runnable task, Duration delay) {
    CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS).execute(task);
  }

  private void superviseProcess(Duration stepTimeout, Duration delay) {
    String outcome = "was stopped";
    try {
      Thread.sleep(delay);
      outcome = "exited with status " + runProcess(stepTimeout);
    } catch (IOException e) {
      outcome = "did not start: " + e;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      failCalls("The handler process of " + name + " " + outcome);
    }
  }

  private int runProcess(Duration stepTimeout) throws IOException {
    // Only this user can enter the directory.
    Path directory = Files.createTempDirectory("pinlog-");
    Path socket = directory.resolve("handler");
    try (ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      listener.bind(UnixDomainSocketAddress.of(socket));
      Process process =
          new ProcessBuilder(HandlerMain.createCommand(socket, stepTimeout, name))
              .redirectOutput(Redirect.INHERIT)
              .redirectError(Redirect.INHERIT)
              .start();
      try {
        LOG.info("Started handler process {} of {}", process.pid(), name);
        process.getOutputStream().close();
        CompletableFuture<?> earlyExit = process.onExit().thenRun(thread::interrupt);
        try (HandlerChannel channel = new HandlerChannel(listener.accept(), outgoing)) {
          earlyExit.cancel(false);
          deleteSocket(directory, socket);
          readMessages(channel);
        }
      } catch (IOException e) {
        LOG.debug("The connection to the handler process of {} has ended", name, e);
      } finally {
        refuseCalls();
        process
            .onExit()
            .completeOnTimeout(process, STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .join()
            .destroyForcibly();
      }
      return process.onExit().join().exitValue();
    } finally {
      deleteSocket(directory, socket);
    }
  }

  private static void deleteSocket(Path directory, Path socket) throws IOException {
    Files.deleteIfExists(socket);
    Files.deleteIfExists(directory);
  }

  private void readMessages(HandlerChannel channel) throws IOException {
    for (HandlerMessage message = channel.readMessage();
        message != null;
        message = channel.readMessage()) {
      long callId = message.getCallId();
      if (message.hasResponse()) {
        takeResult(callId).complete(message.getResponse());
      } else {
        var _ =
            downloader
                .apply(message.getDownloadRelease())
                .thenApply(
                    jar ->
                        HandlerResponse.newBuilder()
                            .setJar(UnsafeByteOperations.unsafeWrap(jar))
                            .build())
                .exceptionally(LocalHandlerExecutor::createFailureResponse)
                .thenAccept(
                    response -> outgoing.add(HandlerChannel.createResponse(callId, response)));
      }
    }
  }

  private synchronized CompletableFuture<HandlerResponse> takeResult(long callId) {
    return Objects.requireNonNull(resultsByCallId.remove(callId));
  }

  private synchronized void refuseCalls() {
    ended = true;
    restartNanos = System.nanoTime() + MIN_RESTART_DELAY.toNanos();
  }

  private void failCalls(String message) {
    List<CompletableFuture<HandlerResponse>> results;
    synchronized (this) {
      refuseCalls();
      results = List.copyOf(resultsByCallId.values());
      resultsByCallId.clear();
      outgoing.clear();
    }
    if (!results.isEmpty()) {
      LOG.warn("{} during {} calls", message, results.size());
    }
    ProcessExitException exit = new ProcessExitException(message, results.size() == 1);
    results.forEach(result -> result.completeExceptionally(exit));
  }
}
