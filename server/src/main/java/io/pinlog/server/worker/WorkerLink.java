package io.pinlog.server.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.pinlog.api.Failures;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.ResponseBatch;
import io.pinlog.api.v1.StoreMessage;
import io.pinlog.api.v1.WorkerLinkServiceGrpc;
import io.pinlog.client.MessageBatcher;
import io.pinlog.client.WorkerSecret;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node's end of the link to its worker: it sends assignments and requests, and watches the
 * worker's heartbeats. Thread-safe.
 */
public final class WorkerLink {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerLink.class);
  private static final int TICK_MS = 100;

  /** Silence is counted in ticks, so that a pause of this process is not blamed on the worker. */
  private static final int MAX_SILENT_TICKS = 7;

  /** How long the worker may still answer requests for a group that the node no longer leads. */
  private static final int REVOCATION_GRACE_MS = 50;

  /** How long a request waits for an absent worker, while the node leads its group. */
  private static final long MAX_HOLD_NANOS = MILLISECONDS.toNanos(3_000);

  private static final Executor HOLD_TIMER =
      CompletableFuture.delayedExecutor(TICK_MS, MILLISECONDS);

  private static final Response GROUP_REVOKED =
      Failures.createResponse(
          ErrorCode.UNAVAILABLE, "Leadership ended before the worker responded");
  private static final Response WORKER_UNAVAILABLE =
      Failures.createResponse(ErrorCode.UNAVAILABLE, "The leader's worker is not responding");

  /** Enough calls to saturate the node. More would only lengthen the worker's round trips. */
  private static final int RECOVERY_PERMIT_COUNT =
      2048 * Math.max(2, Runtime.getRuntime().availableProcessors());

  private final String secret = UUID.randomUUID().toString();
  private final Consumer<Boolean> availabilityListener;
  private final LongAdder outageCount = new LongAdder();
  private final Supplier<? extends ScheduledExecutorService> currentLoop;
  private volatile Assignment assignment = Assignment.getDefaultInstance();
  private volatile @Nullable Session session;
  private volatile boolean available;
  private volatile LongSupplier workerCpuNanos = () -> 0;
  private final List<WorkerCall> heldCalls = new ArrayList<>();
  private boolean holdTimerRunning;

  /**
   * Creates a link whose worker is not yet available.
   *
   * @param currentLoop returns the event loop on which gRPC is calling the service
   */
  public WorkerLink(
      Consumer<Boolean> availabilityListener,
      Supplier<? extends ScheduledExecutorService> currentLoop) {
    this.availabilityListener = availabilityListener;
    this.currentLoop = currentLoop;
    availabilityListener.accept(false);
  }

  /** Returns the credential without which no worker can attach. */
  public String getSecret() {
    return secret;
  }

  /** Supplies the CPU time that the worker process has used. */
  public void setCpuTimeSupplier(LongSupplier cpuNanos) {
    workerCpuNanos = cpuNanos;
  }

  /** Returns whether a worker is attached and sends heartbeats. */
  public boolean isAvailable() {
    return available;
  }

  /** Returns how often an available worker has become unavailable. */
  public long getOutageCount() {
    return outageCount.sum();
  }

  /**
   * Returns, to within one tick, how long the oldest unanswered workflow request has waited; 0 if
   * none has.
   */
  public long getOldestCallAgeMillis() {
    Session current = session;
    long ageNanos = current == null ? 0 : current.oldestCallAgeNanos;
    synchronized (heldCalls) {
      return Math.max(ageNanos, computeOldestAgeNanos(heldCalls)) / 1_000_000;
    }
  }

  public boolean isAssigned(int groupId) {
    for (LedGroup group : assignment.getGroupsList()) {
      if (group.getGroupId() == groupId) {
        return true;
      }
    }
    return false;
  }

  public void updateAssignment(List<LedGroup> groups) {
    boolean gainsGroup = groups.stream().anyMatch(group -> !isAssigned(group.getGroupId()));
    assignment = Assignment.newBuilder().addAllGroups(groups).build();
    Session current = session;
    if (current != null) {
      if (gainsGroup) {
        current.queue.startRecovery(System.nanoTime());
      }
      current.loop.execute(current::sendAssignment);
      current.loop.schedule(current::failRevokedCalls, REVOCATION_GRACE_MS, MILLISECONDS);
    }
    releaseHeldCalls();
  }

  /** Calls {@code callback} once, with the worker's response or with {@code UNAVAILABLE}. */
  public void forwardRequest(Request request, Consumer<Response> callback) {
    Session current = session;
    WorkerCall call = new WorkerCall(request, callback, System.nanoTime());
    if (current != null && available) {
      current.queue.addCall(call);
    } else if (isTargetAssigned(call)) {
      holdCall(call);
    } else {
      callback.accept(WORKER_UNAVAILABLE);
    }
  }

  public ServerServiceDefinition createService() {
    return ServerInterceptors.intercept(new AttachService(), new SecretCheck());
  }

  /** {@code calls} must be in the order in which they arrived or were sent. */
  private static long computeOldestAgeNanos(Collection<WorkerCall> calls) {
    long nowNanos = System.nanoTime();
    return calls.stream()
        .filter(call -> call.isWorkflow)
        .mapToLong(call -> nowNanos - call.arrivalNanos)
        .findFirst()
        .orElse(0);
  }

  /**
   * The retries of a refused backlog would compete for the CPU with the worker that is starting.
   */
  private void holdCall(WorkerCall call) {
    synchronized (heldCalls) {
      heldCalls.add(call);
      if (!holdTimerRunning) {
        holdTimerRunning = true;
        HOLD_TIMER.execute(this::runHoldTimer);
      }
    }
  }

  private void runHoldTimer() {
    releaseHeldCalls();
    synchronized (heldCalls) {
      holdTimerRunning = !heldCalls.isEmpty();
      if (holdTimerRunning) {
        HOLD_TIMER.execute(this::runHoldTimer);
      }
    }
  }

  /**
   * Delivers the held calls in order if a worker is available, and refuses those that cannot wait.
   */
  private void releaseHeldCalls() {
    Session current = available ? session : null;
    long nowNanos = System.nanoTime();
    List<WorkerCall> released = new ArrayList<>();
    synchronized (heldCalls) {
      heldCalls.removeIf(
          call ->
              (current != null
                      || nowNanos - call.arrivalNanos > MAX_HOLD_NANOS
                      || !isTargetAssigned(call))
                  && released.add(call));
    }
    released.forEach(
        current != null ? current.queue::addCall : call -> call.sendResponse(WORKER_UNAVAILABLE));
  }

  private boolean isTargetAssigned(WorkerCall call) {
    if (!call.hasSlot) {
      return isAssigned(call.groupId);
    }
    for (LedGroup group : assignment.getGroupsList()) {
      if (Slots.containsSlot(group.getSlots(), call.slot)) {
        return true;
      }
    }
    return false;
  }

  private synchronized void replaceSession(Session attached) {
    Session previous = session;
    session = attached;
    if (previous != null) {
      previous.loop.execute(previous::onCompleted);
    }
  }

  private synchronized void setAvailable(Session source, boolean newValue) {
    if (source.equals(session) && available != newValue) {
      LOG.info("The worker is {}", newValue ? "available" : "unavailable");
      available = newValue;
      if (!newValue) {
        outageCount.increment();
      }
      availabilityListener.accept(newValue);
      releaseHeldCalls();
    }
  }

  private final class AttachService extends WorkerLinkServiceGrpc.WorkerLinkServiceImplBase {
    @Override
    public StreamObserver<ResponseBatch> attach(StreamObserver<StoreMessage> stream) {
      Session attached = new Session((ServerCallStreamObserver<StoreMessage>) stream);
      replaceSession(attached);
      attached.sendAssignment();
      return attached;
    }
  }

  private final class SecretCheck implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      String presented = headers.get(WorkerSecret.HEADER);
      if (presented != null
          && MessageDigest.isEqual(secret.getBytes(UTF_8), presented.getBytes(UTF_8))) {
        return next.startCall(call, headers);
      }
      call.close(
          Status.PERMISSION_DENIED.withDescription("Only the node's own worker may attach"),
          new Metadata());
      return new ServerCall.Listener<>() {};
    }
  }

  /** One Attach stream. Its state belongs to the connection's event loop. */
  private final class Session implements StreamObserver<ResponseBatch> {
    final ScheduledExecutorService loop = currentLoop.get();
    final RecoveryQueue queue;
    private final MessageBatcher<WorkerCall> batcher;
    private final ServerCallStreamObserver<StoreMessage> stream;
    private final Map<Long, WorkerCall> sentCalls = new LinkedHashMap<>();
    private final CallPacer pacer =
        new CallPacer(
            Runtime.getRuntime().availableProcessors(),
            new RunDelaySampler()::sampleDelayNanos,
            System.nanoTime());
    private final ColdWorkerProbe probe =
        new ColdWorkerProbe(() -> workerCpuNanos.getAsLong(), System.nanoTime());
    volatile long oldestCallAgeNanos;

    private @Nullable Assignment sentAssignment;
    private long nextCallId;
    private int silentTicks;
    private boolean closed;

    Session(ServerCallStreamObserver<StoreMessage> stream) {
      this.stream = stream;
      batcher =
          new MessageBatcher<>(
              loop, call -> call.byteCount, () -> closed || stream.isReady(), this::sendBatch);
      queue = new RecoveryQueue(RECOVERY_PERMIT_COUNT, batcher::addItem);
      queue.startRecovery(System.nanoTime());
      stream.setOnReadyHandler(batcher::scheduleFlush);
      stream.setOnCancelHandler(this::closeSession);
      scheduleTick();
    }

    void sendAssignment() {
      Assignment latest = assignment;
      if (!closed && !latest.equals(sentAssignment)) {
        sentAssignment = latest;
        stream.onNext(StoreMessage.newBuilder().setAssignment(latest).build());
      }
    }

    private void sendBatch(List<WorkerCall> calls) {
      RequestBatch.Builder batch =
          RequestBatch.newBuilder().setFormatVersion(Protocol.FORMAT_VERSION);
      for (WorkerCall call : calls) {
        sentCalls.put(++nextCallId, call);
        batch.addRequests(call.takeRequest().toBuilder().setCallId(nextCallId));
      }
      if (closed) {
        failCalls();
      } else {
        sendAssignment();
        stream.onNext(StoreMessage.newBuilder().setRequests(batch).build());
        long intervalMs =
            pacer.recordBatch(calls.size(), sentCalls.size(), System.nanoTime()) / 1_000_000;
        if (intervalMs > 0) {
          batcher.deferNextBatch(flush -> loop.schedule(flush, intervalMs, MILLISECONDS));
        }
      }
    }

    @Override
    public void onNext(ResponseBatch batch) {
      silentTicks = 0;
      if (!available && !closed) {
        setAvailable(this, true);
      }
      List<WorkerCall> answered = new ArrayList<>(batch.getResponsesCount());
      for (Response response : batch.getResponsesList()) {
        WorkerCall call = sentCalls.remove(response.getCallId());
        if (call != null) {
          answered.add(call);
          call.sendResponse(response);
        }
      }
      queue.finishCalls(answered, System.nanoTime());
    }

    @Override
    public void onError(Throwable error) {
      closeSession();
    }

    @Override
    public void onCompleted() {
      if (!closed) {
        closeSession();
        stream.onCompleted();
      }
    }

    /** An idle link counts two ticks per wakeup. */
    private void scheduleTick() {
      int tickCount = sentCalls.isEmpty() && silentTicks < MAX_SILENT_TICKS / 2 ? 2 : 1;
      loop.schedule(() -> runTicks(tickCount), (long) tickCount * TICK_MS, MILLISECONDS);
    }

    private void runTicks(int tickCount) {
      if (closed) {
        return;
      }
      oldestCallAgeNanos = computeOldestAgeNanos(sentCalls.values());
      queue.checkTimeouts(System.nanoTime());
      silentTicks += silentTicks == 0 ? 1 : tickCount;
      scheduleTick();
      boolean running = probe.pollProgress(silentTicks, System.nanoTime());
      if (silentTicks >= MAX_SILENT_TICKS && !running) {
        failCalls();
      }
    }

    private void closeSession() {
      closed = true;

      failCalls();
    }

    /** The worker of an isolated node cannot reach the new leader, but its clients may. */
    void failRevokedCalls() {
      failMatchingCalls(call -> !isTargetAssigned(call), GROUP_REVOKED);
    }

    private void failCalls() {
      oldestCallAgeNanos = 0;
      setAvailable(this, false);
      failMatchingCalls(call -> true, WORKER_UNAVAILABLE);
    }

    private void failMatchingCalls(Predicate<WorkerCall> filter, Response failure) {
      List<WorkerCall> calls = queue.removeCalls(filter);
      calls.addAll(batcher.removeItems(filter));
      sentCalls.values().removeIf(call -> filter.test(call) && calls.add(call));
      queue.finishCalls(calls, System.nanoTime());
      // Clients retry in the order of these responses.
      calls.sort(Comparator.comparingLong(call -> call.originNanos));
      calls.forEach(call -> call.sendResponse(failure));
    }
  }
}
