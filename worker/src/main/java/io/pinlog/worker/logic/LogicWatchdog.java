package io.pinlog.worker.logic;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.AbandonedCallStatus;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.engine.loading.PausableThread;
import io.pinlog.worker.environment.WorkerEnvironment;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import jdk.management.VirtualThreadSchedulerMXBean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Enforces the time and memory limits of user code, and keeps a slow call from delaying other
 * streams. Thread-safe.
 *
 * <p>A call is interrupted at its deadline. If it does not react, it is abandoned: its caller gets
 * {@code LOGIC_FAILED} while its thread keeps running. Java cannot stop that thread, so the
 * watchdog finally requests a restart of the process.
 *
 * <p>Virtual threads are not preempted, so each busy call gets an additional carrier thread. Time
 * is counted in ticks, so a paused process or a long garbage collection does not expire a call.
 *
 * <p>The JVM does not account allocations to virtual threads. A call during which the heap grows
 * too much is therefore repeated on a platform thread, and fails only if it is the cause.
 */
public final class LogicWatchdog implements AutoCloseable {
  /** The reason in the failure of an abandoned call. Repeating such a call costs a restart. */
  public static final String ABANDONED_REASON = Failures.ABANDONED_REASON;

  private static final Logger LOG = LoggerFactory.getLogger(LogicWatchdog.class);
  private static final int MAX_ADDED_CARRIERS = 128;

  /** A step has several copies of its state: the old one, the new one, and those of a snapshot. */
  public static final long HEAP_SHARE_BYTES = Runtime.getRuntime().maxMemory() / 16;

  /** After this many ticks without a call, the ticker sleeps until the next call. */
  private static final int IDLE_TICK_COUNT = 5;

  private static final long CLASS_LOADING_TICK_COUNT = 15_000 / LogicCall.TICK_MS;
  // A stream parks after at most this many failed calls: two attempts on each of two releases.
  private static final int RESTART_DELAY_FACTOR = 4;

  private static final int MAX_ABANDONED_STREAM_COUNT = 10_000;

  /** The tick number at each stream's first abandonment, until one of its calls returns. */
  private final Cache<String, Integer> abandonmentTicksByStream =
      Caffeine.newBuilder().maximumSize(MAX_ABANDONED_STREAM_COUNT).executor(Runnable::run).build();

  private final Set<LogicCall> calls = ConcurrentHashMap.newKeySet(64);
  private final CompletableFuture<Boolean> restartRequest = new CompletableFuture<>();
  private final CompletableFuture<Boolean> urgentRestartRequest = new CompletableFuture<>();
  private final CompletableFuture<Boolean> closeRequest = new CompletableFuture<>();
  private final Map<String, CpuShare> sharesByApplication = new ConcurrentHashMap<>();
  private final WorkerEnvironment environment;
  private final long stepTickCount;
  private final HeapLimit heapLimit;
  private final CollectorShares collectorShares;
  private final Executor platformThreads;
  private final StepExecutor stepExecutor;
  private final CompletableFuture<?> tickerEnd;
  private volatile CompletableFuture<Boolean> tickerWakeup =
      CompletableFuture.completedFuture(true);

  private volatile int maxAddedCarrierCount = MAX_ADDED_CARRIERS;
  private final AtomicInteger tickNumber = new AtomicInteger();

  // Used only by the ticker, and after it has ended.
  private int addedCarrierCount;
  private int idleTickCount;

  public LogicWatchdog(Duration stepTimeout, WorkerEnvironment environment) {
    this(stepTimeout, HeapLimit.createDefault(), environment);
  }

  LogicWatchdog(Duration stepTimeout, HeapLimit heapLimit, WorkerEnvironment environment) {
    this.environment = environment;
    this.heapLimit = heapLimit;
    collectorShares = new CollectorShares(environment);
    stepTickCount = Math.max(LogicCall.BUSY_TICK_COUNT, stepTimeout.toMillis() / LogicCall.TICK_MS);
    platformThreads = task -> environment.startPlatformThread("user-code", task);
    stepExecutor = new StepExecutor(environment, this::wakeTicker);
    tickerEnd =
        environment.startTicker(
            Duration.ofMillis(LogicCall.TICK_MS), this::countTick, closeRequest);
  }

  /**
   * Calls {@code logic}, which must be free of side effects, on another thread and waits for it.
   */
  public <T> T runLogic(Supplier<T> logic) {
    return runOnThread(
        Thread::startVirtualThread,
        handler -> runRepeatable(ByteString.EMPTY, _ -> logic.get(), handler));
  }

  /**
   * Like {@link #runLogic}, with one thread for any number of calls. An abandoned call ends them.
   */
  public <T> T runCalls(Function<LogicRunner, T> caller) {
    return runOnThread(
        Thread::startVirtualThread,
        // Short calls that follow each other keep their carrier, like one long call.
        handler -> runWithoutDeadline(() -> caller.apply(new LogicRunner(this, handler))));
  }

  public static boolean isAbandonment(PinlogException error) {
    return error.getFailure().getReason().equals(ABANDONED_REASON);
  }

  public void recordAbandonment(String streamId) {
    abandonmentTicksByStream.asMap().putIfAbsent(streamId, tickNumber.get());
  }

  public void recordAbandonedCallReturn(String streamId) {
    abandonmentTicksByStream.invalidate(streamId);
  }

  /** A call counts as stuck in the last quarter of the delay before the restart, and afterwards. */
  public AbandonedCallStatus getAbandonedCallStatus(String streamId) {
    Integer abandonmentTick = abandonmentTicksByStream.getIfPresent(streamId);
    if (abandonmentTick == null) {
      return AbandonedCallStatus.ABANDONED_CALL_NONE;
    }
    return tickNumber.get() - abandonmentTick
            > (RESTART_DELAY_FACTOR - 1) * (stepTickCount + LogicCall.GRACE_TICK_COUNT)
        ? AbandonedCallStatus.ABANDONED_CALL_STUCK
        : AbandonedCallStatus.ABANDONED_CALL_RUNNING;
  }

  public CpuShare getCpuShare(String application) {
    CpuShare share = sharesByApplication.get(application);
    return share != null
        ? share
        : sharesByApplication.computeIfAbsent(application, name -> new CpuShare(name, environment));
  }

  /** Returns a coarse clock for {@link #hasRunLong}, which costs less than the environment's. */
  public int getTickNumber() {
    return tickNumber.get();
  }

  public boolean hasRunLong(int startTickNumber) {
    return tickNumber.get() - startTickNumber >= LogicCall.LONG_TICK_COUNT;
  }

  /** Lets the queued steps use the caller's carrier thread. No call may be in progress. */
  void yieldToSteps() {
    if (stepExecutor.hasBacklog()) {
      environment.yieldCarrier();
    }
  }

  long getNanoTime() {
    return environment.getNanoTime();
  }

  /** Returns the heap that one application's states may use while their steps are in progress. */
  public long getHeapShareBytes() {
    return HEAP_SHARE_BYTES;
  }

  /** Bounds the carrier threads, and so the CPU time, that busy calls get. */
  public void setMaxAddedCarrierCount(int count) {
    maxAddedCarrierCount = count;
  }

  public StepExecutor getStepExecutor() {
    return stepExecutor;
  }

  /**
   * Calls code with side effects on the current thread. Heap growth gives {@code UNAVAILABLE},
   * because its cause is unknown. The call is never abandoned: a projector would repeat it after
   * each restart.
   */
  public <T> T runLogicOnce(Supplier<T> logic) {
    try {
      return runCall(stepTickCount, _ -> logic.get(), null);

    } catch (LogicCall.HeapGrowthException e) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE,
          "The worker's heap grew by more than %d bytes during this call or a concurrent one"
              .formatted(heapLimit.maxGrowthBytes()),
          e);
    }
  }

  /** Loads classes on a platform thread, where that does not delay steps. */
  <T> T runInitialization(Supplier<T> code) {
    return runOnThread(
        platformThreads,
        handler -> runCall(CLASS_LOADING_TICK_COUNT + stepTickCount, _ -> code.get(), handler));
  }

  /** Calls, on the current thread, user code whose timeout the caller enforces. */
  public <T> T runWithoutDeadline(Supplier<T> code) {
    return runCall(LogicCall.NO_DEADLINE, _ -> code.get(), null);
  }

  /** Returns a future that completes when an abandoned call has kept running for too long. */
  public CompletableFuture<?> getRestartRequest() {
    return restartRequest;
  }

  /** Like {@link #getRestartRequest}, once abandoned calls also hold half of the added carriers. */
  public CompletableFuture<?> getUrgentRestartRequest() {
    return urgentRestartRequest;
  }

  @Override
  public void close() {
    closeRequest.complete(true);
    wakeTicker();
    tickerEnd.join();
    setAddedCarrierCount(0);
  }

  /**
   * Calls {@code code} on the current thread, unless {@link CollectorShares} measures {@code
   * release}.
   *
   * @param abandonmentHandler continues the caller's work elsewhere, without blocking. If {@code
   *     code} returns after that, this method throws {@link CallAbandonedError}.
   */
  <T> T runRepeatable(
      ByteString release,
      Function<LogicCall, T> code,
      Consumer<PinlogException> abandonmentHandler) {
    return runInShare(release, code, abandonmentHandler, null, null, _ -> {});
  }

  private <T> T runCall(
      long maxTickCount,
      Function<LogicCall, T> code,
      @Nullable Consumer<PinlogException> abandonmentHandler) {
    return runCall(
        new LogicCall(
            ByteString.EMPTY,
            maxTickCount,
            heapLimit.maxGrowthBytes(),
            abandonmentHandler,
            null,
            null),
        code);
  }

  /**
   * Like {@link #runRepeatable}, within {@code share}. Passes the failure of a timeout to {@code
   * timeoutListener}.
   *
   * @param permits the permits of which the call must hold one; null if it needs none
   * @throws LogicCall.PreemptionException if the call must be repeated with a long-call permit
   */
  <T> T runInShare(
      ByteString release,
      Function<LogicCall, T> code,
      Consumer<PinlogException> abandonmentHandler,
      @Nullable CpuShare share,
      CpuShare.@Nullable Permits permits,
      Consumer<Failure> timeoutListener) {
    CollectorShares.Share collectorShare = collectorShares.findShare(release);
    if (collectorShare != null) {
      if (!(Thread.currentThread() instanceof PausableThread)) {
        return runOnPlatformThread(release, code, share, permits, timeoutListener);
      }
      collectorShare.awaitResumption();
    }
    if (permits != null) {
      permits.acquirePermit();
    }
    LogicCall call =
        new LogicCall(
            release, stepTickCount, heapLimit.maxGrowthBytes(), abandonmentHandler, share, permits);
    if (collectorShare != null) {
      call.startMeasurement(collectorShare);
    }
    try {
      T result = runCall(call, code);
      if (call.hasTimedOut()) {
        timeoutListener.accept(
            Failures.createFailure(
                ErrorCode.LOGIC_FAILED,
                "the deadline was exceeded: an earlier attempt with this input ran for over %d ms"
                    .formatted(stepTickCount * LogicCall.TICK_MS)));
      }
      return result;
    } catch (LogicCall.HeapGrowthException e) {
      return runOnPlatformThread(release, code, share, permits, timeoutListener);
    }
  }

  private <T> T runOnPlatformThread(
      ByteString release,
      Function<LogicCall, T> code,
      @Nullable CpuShare share,
      CpuShare.@Nullable Permits permits,
      Consumer<Failure> timeoutListener) {
    return runOnThread(
        platformThreads,
        handler -> runInShare(release, code, handler, share, permits, timeoutListener));
  }

  private <T> T runCall(LogicCall call, Function<LogicCall, T> code) {
    try {
      calls.add(call);
      wakeTicker();
      return code.apply(call);
    } finally {
      calls.remove(call);
      call.finishCall(environment);
    }
  }

  /** Passes an abandonment handler to {@code task}, and waits for its result or that handler. */
  private static <T> T runOnThread(Executor threads, Function<Consumer<PinlogException>, T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    threads.execute(
        () -> {
          try {
            result.complete(task.apply(result::completeExceptionally));
          } catch (RuntimeException | Error e) {
            result.completeExceptionally(e);
          }
        });
    try {
      return result.join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw e;
    }
  }

  private void countTick() {
    try {
      int busyCallCount = 0;
      tickNumber.incrementAndGet();
      stepExecutor.checkBacklog();
      collectorShares.countTick(calls, sharesByApplication.size() > 1);
      Supplier<Long> heapBytes = Suppliers.memoize(heapLimit.usedBytes()::getAsLong);
      for (LogicCall call : calls) {
        busyCallCount += call.countTick(heapBytes, environment.getNanoTime()) ? 1 : 0;
        if (call.needsRestart(RESTART_DELAY_FACTOR * (stepTickCount + LogicCall.GRACE_TICK_COUNT))
            && !restartRequest.isDone()) {
          LOG.error("A call of user code cannot be interrupted; only a worker restart can end it");
          restartRequest.complete(true);
        }
      }
      if (restartRequest.isDone()
          && calls.stream().filter(call -> call.needsRestart(0)).count()
              >= MAX_ADDED_CARRIERS / 2) {
        urgentRestartRequest.complete(true);
      }
      boolean sharesNeedTicks = false;
      for (CpuShare share : sharesByApplication.values()) {
        sharesNeedTicks |= share.countTick(sharesByApplication.size() == 1);
        // Its short calls follow each other without releasing their carriers.
        busyCallCount += share.isThrottled() ? CpuShare.PERMIT_COUNT : 0;
      }
      idleTickCount = sharesNeedTicks ? 0 : idleTickCount;
      setAddedCarrierCount(Math.min(busyCallCount, maxAddedCarrierCount));
      if (busyCallCount > 0) {
        startMissingCarrier();
      }
      sleepWhileIdle();
    } catch (OutOfMemoryError e) {
      // Logic has exhausted the heap and is about to fail. The next tick repeats the work.
    }
  }

  /**
   * The scheduler starts a carrier only for a task that is submitted to an empty queue. Each
   * submitting thread draws its queue at random, and the ticker's may hold a task already.
   */
  private void startMissingCarrier() {
    var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    if (scheduler.getQueuedVirtualThreadCount() > 0
        && scheduler.getMountedVirtualThreadCount() < scheduler.getParallelism()) {
      platformThreads.execute(() -> Thread.startVirtualThread(() -> {}));
    }
  }

  private void wakeTicker() {
    if (!tickerWakeup.isDone()) {
      tickerWakeup.complete(true);
    }
  }

  private void sleepWhileIdle() {
    idleTickCount = calls.isEmpty() ? idleTickCount + 1 : 0;
    if (idleTickCount >= IDLE_TICK_COUNT) {
      idleTickCount = 0;
      tickerWakeup = new CompletableFuture<>();
      // A call or a task that is added after this check sees the new future.
      if (calls.isEmpty() && !stepExecutor.hasBacklog() && !closeRequest.isDone()) {
        tickerWakeup.join();
      }
    }
  }

  private void setAddedCarrierCount(int count) {
    if (count == addedCarrierCount) {
      return;
    }
    var scheduler = ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    // The scheduler is shared by all workers in the process.
    synchronized (LogicWatchdog.class) {
      scheduler.setParallelism(scheduler.getParallelism() + count - addedCarrierCount);
    }
    addedCarrierCount = count;
  }
}
