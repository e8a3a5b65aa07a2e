package io.pinlog.worker.task;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.protobuf.ByteString;
import io.pinlog.api.EffectRequests;
import io.pinlog.api.EngineVersions;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.EffectName;
import io.pinlog.api.v1.EffectRateLimit;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.HandlerRequest;
import io.pinlog.api.v1.HandlerResponse;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Task;
import io.pinlog.engine.Release;
import io.pinlog.engine.check.Bindings;
import io.pinlog.engine.check.ReleaseChecks;
import io.pinlog.engine.check.SchemaKey;
import io.pinlog.engine.task.EffectDefinition;
import io.pinlog.engine.task.TaskHost;
import io.pinlog.worker.effect.HandlerPolicies;
import io.pinlog.worker.effect.RatePermits;
import io.pinlog.worker.environment.WorkerEnvironment;
import io.pinlog.worker.handler.HandlerExecutor;
import io.pinlog.worker.handler.HandlerExecutors;
import io.pinlog.worker.handler.LocalHandlerExecutor;
import io.pinlog.worker.handler.ProcessExitException;
import io.pinlog.worker.logic.LogicWatchdog;
import io.pinlog.worker.logic.ReleaseCache;
import io.pinlog.worker.stream.TaskContext;
import io.pinlog.worker.trace.Spans;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs effect handlers under their timeouts and concurrency limits. Thread-safe.
 *
 * <p>The effects that were running when their process ended are quarantined: they continue one at a
 * time in a second process. Only an effect that ends a process while it runs alone loses an
 * attempt.
 */
public final class EffectRunner {
  private static final Logger LOG = LoggerFactory.getLogger(EffectRunner.class);
  private static final long KEEP_ALIVE_INTERVAL_NANOS = ReleaseCache.IDLE_TIMEOUT.toNanos() / 4;
  private static final int MAX_QUARANTINED_COUNT = 100_000;

  private record TaskKey(String streamId, String taskId) {}

  private final ReleaseCache releases;
  private final HandlerExecutors executors;
  private final WorkerEnvironment environment;
  private final Spans spans;
  private final RequestExecutor cluster;
  private final LogicWatchdog watchdog;
  private final HandlerPolicies policies;
  private final Map<EffectName, RatePermits> ratePermits = new ConcurrentHashMap<>();
  private final LoadingCache<EffectDefinition, HandlerPermits> permits =
      Caffeine.newBuilder()
          .weakKeys()
          .executor(Runnable::run)
          .build(effect -> new HandlerPermits(effect.getMaxConcurrency()));

  /** A fingerprint takes an analysis of the handler's code. */
  private final Cache<EffectDefinition, ByteString> fingerprints =
      Caffeine.newBuilder().weakKeys().executor(Runnable::run).build();

  private final Set<TaskKey> quarantinedTasks =
      Collections.newSetFromMap(
          Caffeine.newBuilder()
              .maximumSize(MAX_QUARANTINED_COUNT)
              .executor(Runnable::run)
              .<TaskKey, Boolean>build()
              .asMap());
  private final Map<String, HandlerPermits> quarantinePermitsByApplication =
      new ConcurrentHashMap<>();

  public EffectRunner(
      ReleaseCache releases,
      HandlerExecutors executors,
      WorkerEnvironment environment,
      Spans spans,
      LogicWatchdog watchdog,
      RequestExecutor cluster) {
    this.spans = spans;
    this.watchdog = watchdog;
    this.releases = releases;
    this.cluster = cluster;
    policies = new HandlerPolicies(releases);
    this.executors = executors;
    this.environment = environment;
  }

  HandlerPolicies.Policy getPolicy(Deployment deployment, EffectName effect) {
    return policies.getPolicy(deployment, effect);
  }

  /** {@code isRunnable} checks again, after a wait for a permit, that {@code task} may run. */
  Optional<Handler> findHandler(
      TaskContext context, Task task, TaskQueue queue, BooleanSupplier isRunnable) {
    Decision decision = task.getDecision();
    return new Bindings(context.deployment(), id -> releases.getRelease(id).getManifest())
        .findHandler(
            StreamIds.getType(task.getStreamId()),
            context.assignment(),
            decision.getName(),
            new SchemaKey(
                decision.getPayload().getType(), decision.getPayload().getSchemaVersion()))
        .map(release -> new Handler(context, release, task, queue, isRunnable));
  }

  /** The handler of one task. Its calls block for a permit, and then for the handler's process. */
  final class Handler implements TaskHost.Handler {
    private final Deployment deployment;
    private final ByteString release;
    private final EffectDefinition definition;
    private final int engineVersion;
    private final Task task;
    private final TaskQueue queue;
    private final BooleanSupplier isRunnable;

    Handler(
        TaskContext context,
        ByteString release,
        Task task,
        TaskQueue queue,
        BooleanSupplier isRunnable) {
      deployment = context.deployment();
      engineVersion = EngineVersions.getVersion(context.assignment());
      this.release = release;
      this.task = task;
      this.queue = queue;
      this.isRunnable = isRunnable;
      definition =
          releases.getRelease(release).findEffect(task.getDecision().getName()).orElseThrow();
    }

    @Override
    public EffectDefinition getDefinition() {
      return definition;
    }

    @Override
    public boolean isRemote() {
      return definition.isRemote();
    }

    /** A worker of release 0.3.0 runs the effect again if it computes another. */
    @Override
    public ByteString getFingerprint() {
      Release loaded = releases.getRelease(release);
      return fingerprints.get(
          definition, effect -> ReleaseChecks.computeHandlerFingerprint(loaded, effect.getName()));
    }

    @Override
    public Optional<HandlerResponse> runEffect(int attempt) throws InterruptedException {
      HandlerRequest request =
          HandlerRequest.newBuilder()
              .setRelease(release)
              .setEngineVersion(engineVersion)
              .setRunEffect(HandlerRequest.Attempt.newBuilder().setTask(task).setNumber(attempt))
              .build();
      long startTimeMs = 0;
      HandlerResponse response;
      try (Invocation invocation = new Invocation(release, task, queue)) {
        invocation.acquirePermit(permits.get(definition));
        EffectName effect = EffectRequests.getName(task);
        EffectRateLimit limit = policies.getPolicy(deployment, effect).rateLimit();
        if (limit.getAttemptsPerSecond() > 0) {
          if (invocation.hasWaited && !isRunnable.getAsBoolean()) {
            return Optional.empty();
          }
          invocation.acquireRatePermit(effect, limit);
        }
        invocation.selectProcess();
        if (invocation.hasWaited && !isRunnable.getAsBoolean()) {
          return Optional.empty();
        }
        startTimeMs = task.hasTrace() ? environment.getTimeMs() : 0;
        response = invocation.runCall(request, definition.getTimeout());
      } catch (ProcessExitException | TimeoutException e) {
        response =
            HandlerResponse.newBuilder().setThrown(LocalHandlerExecutor.describeError(e)).build();
      }
      if (task.hasTrace()) {
        String failure = response.hasThrown() ? response.getThrown().getDescription() : null;
        spans.reportAttempt(task, attempt, startTimeMs, environment.getTimeMs(), failure);
      }
      if (response.hasThrown()) {
        LOG.warn(
            "Stream {}: attempt {} of {} of effect {} failed: {}",
            task.getStreamId(),
            attempt,
            definition.getMaxAttempts(),
            definition.getName(),
            response.getThrown().getDescription());
      }
      return Optional.of(response);
    }

    @Override
    public Optional<Payload> createFailureEvent(String message) throws InterruptedException {
      return callHandler(
          "createFailureEvent",
          HandlerRequest.newBuilder()
              .setCreateFailureEvent(
                  HandlerRequest.FailedEffect.newBuilder().setTask(task).setMessage(message)));
    }

    /** See {@link EffectDefinition#checkResult}. Results are events, which the worker decodes. */
    boolean checkResult(Payload result) {
      EffectDefinition variant =
          releases
              .getRelease(release)
              .findEffect(definition.getName(), engineVersion)
              .orElseThrow();
      return watchdog.runLogicOnce(() -> variant.checkResult(result));
    }

    /** Returns the request of {@code leased} that a remote service receives. */
    Payload upcastRequest(Task leased) throws InterruptedException {
      Payload request = leased.getDecision().getPayload();
      return definition.needsUpcasting(request)
          ? callHandler("an upcaster", HandlerRequest.newBuilder().setUpcastRequest(leased))
              .orElseThrow()
          : request;
    }

    private Optional<Payload> callHandler(String methodName, HandlerRequest.Builder request)
        throws InterruptedException {
      try (Invocation invocation = new Invocation(release, task, queue)) {
        invocation.selectProcess();
        HandlerResponse response =
            invocation.runCall(
                request.setRelease(release).setEngineVersion(engineVersion).build(),
                HandlerExecutor.CALL_TIMEOUT);
        return response.hasEvent() ? Optional.of(response.getEvent()) : Optional.empty();
      } catch (ProcessExitException | TimeoutException e) {
        throw new PinlogException(
            ErrorCode.LOGIC_FAILED,
            "Stream %s: %s of effect %s failed: %s"
                .formatted(task.getStreamId(), methodName, definition.getName(), e.getMessage()),
            e);
      }
    }
  }

  /** One call of a handler, and the permits that it holds. */
  private final class Invocation implements AutoCloseable {
    private final ByteString release;
    private final TaskKey key;
    private final TaskQueue queue;
    private final List<HandlerPermits> heldPermits = new ArrayList<>(2);
    private String processName;
    private HandlerExecutor.@Nullable Call call;
    private @Nullable RatePermits heldRatePermit;
    private boolean hasWaited;

    Invocation(ByteString release, Task task, TaskQueue queue) {
      this.queue = queue;
      this.release = release;
      key = new TaskKey(task.getStreamId(), task.getTaskId());
      processName = releases.getRelease(release).getManifest().getApplication();
    }

    void acquirePermit(HandlerPermits source) throws InterruptedException {
      hasWaited |= source.acquirePermit(queue);
      heldPermits.add(source);
    }

    void acquireRatePermit(EffectName effect, EffectRateLimit limit) throws InterruptedException {
      hasWaited = true;
      // The start of the process would release the attempts that it has delayed together.
      executors.getExecutor(processName).loadRelease(release);
      RatePermits source =
          ratePermits.computeIfAbsent(effect, _ -> new RatePermits(cluster, effect));
      source.acquirePermit(limit);
      heldRatePermit = source;
    }

    void selectProcess() throws InterruptedException {
      if (quarantinedTasks.contains(key)) {
        acquirePermit(
            quarantinePermitsByApplication.computeIfAbsent(
                processName, _ -> new HandlerPermits(1)));
        processName += " (quarantine)";
      }
    }

    /** Fails with {@code UNAVAILABLE} if another call may have ended the process. */
    HandlerResponse runCall(HandlerRequest request, Duration timeout)
        throws InterruptedException, ProcessExitException, TimeoutException {
      HandlerExecutor executor = executors.getExecutor(processName);
      // The timeout excludes the start of the process.
      executor.loadRelease(release);
      HandlerExecutor.Call started = executor.startCall(request);
      call = started;
      for (long remainingNanos = TimeUnit.NANOSECONDS.convert(timeout);
          remainingNanos > 0;
          remainingNanos -= KEEP_ALIVE_INTERVAL_NANOS) {
        if (environment.awaitCompletion(
            started.result(),
            Duration.ofNanos(Math.min(remainingNanos, KEEP_ALIVE_INTERVAL_NANOS)))) {
          return readResponse(started);
        }
        if (remainingNanos > KEEP_ALIVE_INTERVAL_NANOS) {
          // Keeps the release from being closed as idle while its handler runs.
          releases.getRelease(release);
          executor.loadRelease(release);
        }
      }
      throw new TimeoutException(
          "The handler exceeded its timeout of " + timeout.toMillis() + " ms");
    }

    private HandlerResponse readResponse(HandlerExecutor.Call completed)
        throws ProcessExitException {
      try {
        quarantinedTasks.remove(key);
        return completed.getResponse();
      } catch (ProcessExitException e) {
        quarantinedTasks.add(key);
        if (e.wasOnlyCall()) {
          throw e;
        }
        throw e.toFailure(ErrorCode.UNAVAILABLE);
      }
    }

    /**
     * A handler that ignores its interrupt keeps the permits, so the limits hold after a timeout.
     */
    @Override
    public void close() {
      if (call == null) {
        if (heldRatePermit != null) {
          heldRatePermit.returnPermit();
        }
        heldPermits.forEach(HandlerPermits::releasePermit);
      } else {
        var _ =
            call.result()
                .whenComplete((_, _) -> heldPermits.forEach(HandlerPermits::releasePermit));
        call.interruptIfRunning();
      }
    }
  }
}
