package io.pinlog.worker.handler;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HandlerMessage;
import io.pinlog.api.v1.HandlerResponse;
import io.pinlog.engine.Release;
import io.pinlog.worker.environment.NodeSecrets;
import io.pinlog.worker.environment.SystemEnvironment;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.logic.LogicWatchdog;
import io.pinlog.worker.logic.ReleaseCache;
import io.pinlog.worker.logic.StoredReleases;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.slf4j.LoggerFactory;

/**
 * A handler process. It exits when its socket closes, which the kernel does when the worker ends.
 */
public final class HandlerMain {
  private static final String JAVA_OPTIONS_VARIABLE = "PINLOG_HANDLER_JAVA_OPTIONS";

  /**
   * The worker's options that affect user code, the JVM cache or the time spent compiling. A
   * management port cannot be bound twice.
   */
  private static final Pattern INHERITED_OPTION =
      Pattern.compile(
          "(-D(?!com\\.sun\\.management)|--|-Xss|-Xlog:aot|-XX:AOTCache=|-XX:-OmitStackTrace"
              + "|-XX:FreqInlineSize=|-XX:InlineSmallCode=).*");

  private static final int MAX_ADDED_CARRIERS = 4;
  private static final int MAX_RESPONSE_BYTES = 64 << 20;
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(1);

  private final BlockingQueue<HandlerMessage> outgoing = new LinkedBlockingQueue<>();
  private final Map<Long, HandlerExecutor.Call> calls = new ConcurrentHashMap<>();
  private final Map<Long, CompletableFuture<HandlerResponse>> downloads = new ConcurrentHashMap<>();
  private final AtomicLong lastDownloadId = new AtomicLong();
  private final ReleaseCache releases;
  private final HandlerExecutor executor;

  private HandlerMain(Duration stepTimeout) {
    WorkerEnvironment environment = new SystemEnvironment();
    LogicWatchdog watchdog = new LogicWatchdog(stepTimeout, environment);
    watchdog.setMaxAddedCarrierCount(MAX_ADDED_CARRIERS);
    var _ = watchdog.getRestartRequest().thenRun(() -> Runtime.getRuntime().halt(1));
    releases =
        new ReleaseCache(
            this::downloadRelease,
            StoredReleases.findForProcess(Release::loadHandlers),
            watchdog,
            environment,
            Runtime.getRuntime().maxMemory() / 3);
    executor = new LocalHandlerExecutor(releases, watchdog);
  }

  /**
   * The arguments are the socket, the step timeout in milliseconds, and a name for process
   * listings.
   */
  public static void main(String[] arguments) {
    try {
      NodeSecrets.redactStandardStreams();
      raiseOomScore();
      new HandlerMain(Duration.ofMillis(Long.parseLong(arguments[1])))
          .serveWorker(Path.of(arguments[0]));
    } catch (IOException | InterruptedException | RuntimeException e) {
      LoggerFactory.getLogger(HandlerMain.class)
          .warn("The handler process of {} ends: {}", arguments[2], e.toString());
    } finally {
      // Shutdown hooks are skipped, because user code can block them.
      Runtime.getRuntime().halt(1);
    }
  }

  static List<String> createCommand(Path socket, Duration stepTimeout, String name) {
    Runtime runtime = Runtime.getRuntime();
    List<String> command = new ArrayList<>();
    // No client waits for a handler, so on a saturated machine it yields to steps.
    // On one core, the store itself runs at niceness 6.
    command.addAll(List.of("nice", "-n", runtime.availableProcessors() == 1 ? "11" : "5"));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(INHERITED_OPTION.asMatchPredicate())
        .forEach(command::add);
    command.addAll(
        List.of(
            "-Xmx" + (runtime.maxMemory() >> 20) + "m",
            "-Xms16m",
            // Otherwise starting the process alone sends hundreds of methods to C2.
            "-XX:Tier2InvokeNotifyFreqLog=16",
            "-XX:+UseSerialGC",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:ActiveProcessorCount=" + Math.max(1, runtime.availableProcessors() / 2)));
    Splitter.on(CharMatcher.whitespace())
        .omitEmptyStrings()
        .split(System.getenv().getOrDefault(JAVA_OPTIONS_VARIABLE, ""))
        .forEach(command::add);
    command.addAll(
        List.of(
            "-cp",
            System.getProperty("java.class.path"),
            HandlerMain.class.getName(),
            socket.toString(),
            Long.toString(stepTimeout.toMillis()),
            name));
    return command;
  }

  /**
   * If the machine runs out of memory, Linux then kills this process before a store or a worker.
   */
  private static void raiseOomScore() {
    try {
      Files.writeString(Path.of("/proc/self/oom_score_adj"), "1000");
    } catch (IOException e) {
      // Other systems have no such file.
    }
  }

  private void serveWorker(Path socket) throws IOException, InterruptedException {
    try (HandlerChannel channel =
        new HandlerChannel(SocketChannel.open(UnixDomainSocketAddress.of(socket)), outgoing)) {
      for (HandlerMessage message = channel.readMessage();
          message != null;
          message = channel.readMessage()) {
        handleMessage(message);
      }
    } finally {
      Thread.ofPlatform().daemon().start(releases::closeHandlers).join(CLOSE_TIMEOUT);
    }
  }

  private void handleMessage(HandlerMessage message) {
    long callId = message.getCallId();
    if (message.hasRequest()) {
      HandlerExecutor.Call call = executor.startCall(message.getRequest());
      calls.put(callId, call);
      var _ =
          call.result()
              .thenAccept(
                  response -> {
                    calls.remove(callId);
                    outgoing.add(HandlerChannel.createResponse(callId, limitSize(response)));
                  });
    } else if (message.hasInterrupt()) {
      Optional.ofNullable(calls.get(callId)).ifPresent(HandlerExecutor.Call::interruptIfRunning);
    } else {
      Objects.requireNonNull(downloads.remove(callId)).complete(message.getResponse());
    }
  }

  /** Protects the worker's heap. */
  private static HandlerResponse limitSize(HandlerResponse response) {
    return response.getSerializedSize() <= MAX_RESPONSE_BYTES
        ? response
        : LocalHandlerExecutor.createFailureResponse(
            new PinlogException(
                ErrorCode.LOGIC_FAILED,
                "Expected at most %d bytes from a handler or a projector's page, found %d"
                    .formatted(MAX_RESPONSE_BYTES, response.getSerializedSize())));
  }

  private CompletableFuture<byte[]> downloadRelease(ByteString release) {
    long callId = lastDownloadId.incrementAndGet();
    CompletableFuture<HandlerResponse> download = new CompletableFuture<>();
    downloads.put(callId, download);
    outgoing.add(HandlerMessage.newBuilder().setCallId(callId).setDownloadRelease(release).build());
    return download.thenApply(
        response -> {
          if (response.hasFailure()) {
            throw new PinlogException(response.getFailure());
          }
          return response.getJar().toByteArray();
        });
  }
}
