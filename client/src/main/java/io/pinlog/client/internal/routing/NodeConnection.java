package io.pinlog.client.internal.routing;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Throwables;
import com.google.common.primitives.Ints;
import io.grpc.CallOptions;
import io.grpc.ClientStreamTracer;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ClientResponseObserver;
import io.netty.channel.EventLoop;
import io.pinlog.api.Failures;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ExchangeServiceGrpc;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.ResponseBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The Exchange stream to one node, opened on demand. All state belongs to one event loop.
 *
 * <p>A paused or partitioned node leaves its connection open, so a node with a pending request is
 * pinged with an empty batch. If it stays silent, its calls are routed again. Silence is counted in
 * ticks instead of elapsed time, so that a pause of this process is not attributed to the node. A
 * call that is routed back here resumes its outstanding attempt, so a slow node never gets it
 * twice.
 */
public final class NodeConnection {
  private static final int TICK_MS = 50;
  private static final int PING_TICKS = 2;
  private static final int UNRESPONSIVE_TICKS = 10;
  private static final int RECONNECT_TICKS = 200;
  private static final int EXPIRY_TICKS = 4;
  private static final int FORMER_LEADER_TIMEOUT_MS = 100;
  private static final long LEADER_REPORT_GAP_NANOS = 1_000_000_000;

  /** With this many calls in flight, a short wait for larger batches saves both sides much CPU. */
  private static final int PACING_CALL_COUNT = 32;

  private static final int PACING_MS = 1;

  /** A node may hold a response for this part of the {@link MessagePacer}'s interval. */
  private static final int RESPONSE_DELAY_DIVISOR = 4;

  /** A refused connection costs about as much as this many messages. */
  private static final int MESSAGES_PER_CONNECT = 8;

  /** Without this timeout, forwarding would leave a connection between every pair of nodes. */
  private static final int IDLE_TIMEOUT_MS = 60_000;

  private final String address;
  private final EventLoop loop;
  private final Router router;
  private final Supplier<ManagedChannel> channelFactory;
  private final long idleTimeoutMs;
  private final MessageBatcher<Call> batcher;
  private final SendWindow<Call> window = new SendWindow<>();
  private final DelayLimit delayLimit = new DelayLimit();
  private final Failure overloadFailure;
  private final LateCalls lateCalls;
  private final Map<Long, Call> sentCalls = new HashMap<>();

  /** The sent calls that have been routed again. A late success still completes them. */
  private final Set<Call> reroutedCalls = new HashSet<>();

  /** The routes for which {@link #rerouteSentCalls} is scheduled. */
  private final Set<GroupRoute> formerRoutes = new HashSet<>();

  private volatile boolean responsive = true;
  private volatile boolean disconnected;
  private volatile String lastError;
  private @Nullable Stream stream;
  private long nextCallId;
  private int batchIntervalMs;
  private long batchNanos;
  private long nextConnectNanos;
  private long tickCount;
  private int ticksSinceResponse;

  private long leaderReportNanos = System.nanoTime() - LEADER_REPORT_GAP_NANOS;
  private boolean tickScheduled;
  private boolean probeRequested;
  private boolean keptOpen;
  private boolean silentSinceFirstReport;
  private boolean closed;

  NodeConnection(String address, EventLoop loop, Router router) {
    this(address, loop, router, IDLE_TIMEOUT_MS);
  }

  NodeConnection(String address, EventLoop loop, Router router, long idleTimeoutMs) {
    this.channelFactory = router.environment.createChannelFactory(address, loop);
    this.address = address;
    this.loop = loop;
    this.router = router;
    this.idleTimeoutMs = idleTimeoutMs;
    this.nextConnectNanos = router.environment.getNanoTime();
    this.batchNanos = nextConnectNanos - MessagePacer.WINDOW_NANOS;
    this.overloadFailure =
        Failures.createFailure(
            ErrorCode.OVERLOADED,
            "Node " + address + " is overloaded, so the request was not sent");
    this.lateCalls = new LateCalls(loop, overloadFailure);
    this.lastError = describeSilence();
    this.batcher =
        new MessageBatcher<>(
            loop, call -> call.request.getSerializedSize(), this::prepareStream, this::sendBatch);
  }

  /** Returns false from a connection failure or a missed ping until the node answers again. */
  boolean isResponsive() {
    return responsive;
  }

  /** Returns whether the last connection has failed, as opposed to being silent. */
  boolean isDisconnected() {
    return disconnected;
  }

  String getLastError() {
    return lastError;
  }

  public void sendCall(Call call) {
    batcher.addItem(call);
  }

  /**
   * Takes the calls of {@code route} from a former leader: at once those that would wait here for
   * credit, and the sent ones unless it answers them soon. It may have lost its partition because
   * it hardly runs, and then needs seconds to refuse its backlog.
   */
  void rerouteGroupCalls(GroupRoute route) {
    loop.execute(
        () -> {
          removeUnsentCalls(call -> route.equals(call.route)).forEach(router::routeCall);
          long lastCallId = nextCallId;
          if (!sentCalls.isEmpty() && formerRoutes.add(route)) {
            loop.schedule(
                () -> rerouteSentCalls(route, lastCallId), FORMER_LEADER_TIMEOUT_MS, MILLISECONDS);
          }
        });
  }

  private void rerouteSentCalls(GroupRoute route, long lastCallId) {
    formerRoutes.remove(route);
    if (equals(route.leader)) {
      return;
    }
    List<Call> calls =
        sentCalls.entrySet().stream()
            .filter(entry -> entry.getKey() <= lastCallId && route.equals(entry.getValue().route))
            .sorted(Map.Entry.comparingByKey())
            .map(Map.Entry::getValue)
            .toList();
    for (Call call : calls) {
      // A new leader leases nothing for a grant, and its response would displace the leases.
      boolean isLease = call.request.getEffect().hasLease();
      if (!isLease && !equals(call.relay) && reroutedCalls.add(call)) {
        call.addAbandonedAttempts(1);
        call.recordFailure(createSilenceFailure());
        router.routeCall(call);
      }
    }
  }

  /** Opens the stream, or keeps it from its idle timeout. An open stream gets no message. */
  void connectInAdvance() {
    loop.execute(
        () -> {
          keptOpen = true;
          if (stream == null && !closed && !isConnectDeferred()) {
            prepareStream();
            requireNonNull(stream).sendPing();
          }
        });
  }

  /** Checks, at most once per tick, whether an unresponsive node has come back. */
  void requestProbe() {
    loop.execute(
        () -> {
          probeRequested = true;
          if (!tickScheduled) {
            runTick();
          }
        });
  }

  /**
   * Probes an unresponsive node that another has named as a leader. After a network partition, TCP
   * may not retransmit for seconds, so a silent connection without outstanding calls is replaced.
   */
  void probeReportedLeader() {
    loop.execute(
        () -> {
          // A probe gets only one tick, so its silence is measured in time.
          boolean silent =
              stream != null
                  && (ticksSinceResponse >= UNRESPONSIVE_TICKS || stream.hasOverduePing());
          // A connection that falls silent after the first report may be a slow node's handshake.
          silentSinceFirstReport =
              silent
                  && (silentSinceFirstReport
                      || System.nanoTime() - leaderReportNanos >= LEADER_REPORT_GAP_NANOS);
          leaderReportNanos = System.nanoTime();
          if (silentSinceFirstReport && sentCalls.isEmpty()) {
            silentSinceFirstReport = false;
            closeStream(createSilenceFailure());
          }
        });
    requestProbe();
  }

  /** Fails all calls, and returns the channel, if any, whose termination the caller awaits. */
  CompletableFuture<List<ManagedChannel>> closeConnection() {
    return CompletableFuture.supplyAsync(
        () -> {
          closed = true;
          lateCalls.failAllCalls();
          List<ManagedChannel> channels = stream == null ? List.of() : List.of(stream.channel);
          closeStream(Router.CLOSED_FAILURE);
          return channels;
        },
        loop);
  }

  private boolean prepareStream() {
    if (closed) {
      closeStream(Router.CLOSED_FAILURE);
      return false;
    }
    scheduleTick();
    if (stream == null) {
      ticksSinceResponse = 0;
      stream = new Stream();
      scheduleIdleCheck(stream);
    }
    return stream.getSender().isReady();
  }

  private void sendBatch(List<Call> calls) {
    List<Call> acquired = new ArrayList<>(calls.size());
    for (Call call : calls) {
      if (call.future.isDone()) {
        continue;
      }
      if (!reroutedCalls.isEmpty() && reroutedCalls.remove(call)) {
        call.addAbandonedAttempts(-1);
      } else if (window.tryAcquire(call)) {
        acquired.add(call);
      } else if (call.route == null && window.hasLongBacklog()) {
        // The caller of a single attempt handles overload itself.
        call.failWithRefusal(overloadFailure);
      } else {
        window.addWaitingItem(call);
      }
    }
    if (!acquired.isEmpty()) {
      writeCalls(acquired);
    }
    long nowNanos = router.environment.getNanoTime();
    router.pacer.recordBatch(calls.size(), batchNanos, nowNanos);
    batchNanos = nowNanos;
    // A lone caller that waits for each response is never delayed.
    int pacingMs =
        Ints.max(
            sentCalls.size() >= PACING_CALL_COUNT ? PACING_MS : 0,
            Math.min(batchIntervalMs, sentCalls.size() / 2),
            router.pacer.getIntervalMs());
    if (pacingMs > 0) {
      batcher.deferNextBatch(flush -> loop.schedule(flush, pacingMs, MILLISECONDS));
    }
  }

  /** Without {@code calls}, the message is a ping. */
  private void writeCalls(List<Call> calls) {
    long nowNanos = router.environment.getNanoTime();
    int index = 0;
    do {
      RequestBatch.Builder batch =
          RequestBatch.newBuilder()
              .setFormatVersion(Protocol.FORMAT_VERSION)
              .setResponseDelayMs(router.pacer.getIntervalMs() / RESPONSE_DELAY_DIVISOR)
              .setClusterId(router.getClusterId())
              .setEchoedTimeNanos(requireNonNull(stream).nodeTimeNanos);
      for (long batchBytes = 0; index < calls.size(); index++) {
        Call call = calls.get(index);
        batchBytes += call.request.getSerializedSize();
        if (batchBytes > MessageBatcher.MAX_BATCH_BYTES && batch.getRequestsCount() > 0) {
          break;
        }
        sentCalls.put(++nextCallId, call);
        call.sendNanos = nowNanos;
        batch.addRequests(call.createAttempt(nextCallId, nowNanos));
        if (equals(call.relay)) {
          batch.addRelayCallIds(nextCallId);
        }
      }
      requireNonNull(stream).getSender().onNext(batch.build());
    } while (index < calls.size());
  }

  private void sendWaitingCalls() {
    long nowNanos = router.environment.getNanoTime();
    List<Call> skipped = new ArrayList<>();
    List<Call> calls =
        window.acquireWaitingItems(
            call -> (call.isAboutToExpire(nowNanos) || call.future.isDone()) && skipped.add(call));
    if (!calls.isEmpty()) {
      writeCalls(calls);
    }
    if (!skipped.isEmpty()) {
      window.setNewestFirst(true);
      lateCalls.addCalls(skipped);
    }
  }

  private void receiveBatch(ResponseBatch batch) {
    batchIntervalMs = batch.getBatchIntervalMs();
    ticksSinceResponse = 0;
    responsive = true;
    disconnected = false;
    window.setSlotCreditBytes(batch.getSlotCreditBytes());
    if (batch.getCreditBytes() > 0) {
      delayLimit.setCreditBytes(batch.getCreditBytes());
    }
    long nowNanos = router.environment.getNanoTime();
    List<Call> outdatedCalls = new ArrayList<>();
    for (Response response : batch.getResponsesList()) {
      Call call = sentCalls.remove(response.getCallId());
      if (call == null) {
        continue;
      }
      if (response.getFailure().getReason().equals(Protocol.ATTEMPT_OUTDATED_REASON)
          && response.getFailure().getCode() == ErrorCode.NOT_LEADER
          && !call.future.isDone()
          && !reroutedCalls.contains(call)) {
        // The call keeps its credit, so that waiting calls do not overtake it.
        outdatedCalls.add(call);
        continue;
      }
      window.releaseItem(call);
      recordRoundTrip(call, nowNanos);
      if (reroutedCalls.isEmpty() || !reroutedCalls.remove(call)) {
        router.handleResponse(call, this, response);
      } else if (!response.hasFailure()) {
        call.future.complete(response);
      } else if (response.getFailure().getCode() != ErrorCode.UNAVAILABLE) {
        // The newer attempt decides, because it can still succeed.
        call.addAbandonedAttempts(-1);
      }
    }
    if (!outdatedCalls.isEmpty()) {
      writeCalls(outdatedCalls);
    }
    window.setCreditBytes(delayLimit.getLimitBytes());
    // After the responses, whose refusals may predate the election.
    batch.getNewlyLedGroupIdsList().forEach(groupId -> router.handleNewLeader(groupId, this));
    sendWaitingCalls();
  }

  private void recordRoundTrip(Call call, long nowNanos) {
    int costBytes = call.getCostBytes();
    if (costBytes > 0) {
      delayLimit.recordRoundTrip(nowNanos - call.sendNanos, call.timeoutNanos, costBytes);
    }
  }

  private void scheduleIdleCheck(Stream opened) {
    long initialCallId = nextCallId;
    keptOpen = false;
    opened.idleCheck =
        loop.schedule(
            () -> {
              if (nextCallId == initialCallId
                  && !keptOpen
                  && responsive
                  && sentCalls.isEmpty()
                  && batcher.isEmpty()) {
                stream = null;
                opened.closeChannel();
              } else {
                scheduleIdleCheck(opened);
              }
            },
            idleTimeoutMs,
            MILLISECONDS);
  }

  private void scheduleTick() {
    if (!tickScheduled && !closed) {
      tickScheduled = true;
      loop.schedule(this::runTick, TICK_MS, MILLISECONDS);
    }
  }

  private void runTick() {
    tickScheduled = false;
    boolean probing = probeRequested && !responsive && !isConnectDeferred();
    probeRequested = false;
    if (closed || (sentCalls.isEmpty() && batcher.isEmpty() && !probing)) {
      return;
    }
    // A node that owes no response is not silent.
    if (!prepareStream() || !sentCalls.isEmpty() || !batcher.isDeferred() || probing) {
      ticksSinceResponse++;
    }
    // While batches are paced, the next one serves as a ping.
    int pacingTicks = (router.pacer.getIntervalMs() + TICK_MS - 1) / TICK_MS;
    if (ticksSinceResponse >= PING_TICKS + pacingTicks || probing) {
      requireNonNull(stream).sendPing();
    }
    if (ticksSinceResponse >= RECONNECT_TICKS) {
      // TCP retransmission backs off far beyond the end of a long partition.
      closeStream(createSilenceFailure());
    } else if (ticksSinceResponse >= UNRESPONSIVE_TICKS + pacingTicks) {
      rerouteCalls();
    }
    if (++tickCount % EXPIRY_TICKS == 0) {
      expireCalls();
    }
  }

  private void rerouteCalls() {
    List<Call> calls = removeUnsentCalls(call -> call.route != null);
    for (Call call : sentCalls.values()) {
      if (call.route != null && reroutedCalls.add(call)) {
        call.addAbandonedAttempts(1);
        calls.add(call);
      }
    }
    disconnected = false;
    failAttempts(calls, createSilenceFailure());
  }

  private void expireCalls() {
    long nowNanos = router.environment.getNanoTime();
    if (responsive) {
      lateCalls.addCalls(
          window.removeWaitingItems(call -> call.isExpired(nowNanos) || call.future.isDone()));
    }
    List<Call> calls = removeUnsentCalls(call -> call.isExpired(nowNanos));
    List<Call> unanswered =
        removeSentCalls(call -> call.isExpired(nowNanos) || call.future.isDone());
    unanswered.forEach(call -> recordRoundTrip(call, nowNanos));
    window.setCreditBytes(delayLimit.getLimitBytes());
    calls.addAll(unanswered);
    if (stream != null) {
      sendWaitingCalls();
    }
    for (Call call : calls) {
      // A node that answers pings may be waiting for others, as for a quorum.
      call.recordFailure(
          responsive ? call.createUnfinishedFailure(address) : createSilenceFailure());
      call.failWithTimeout(describeSilence(), nowNanos);
    }
  }

  private void closeStream(Failure failure) {
    if (stream != null) {
      stream.closeChannel();
      stream = null;
    }
    List<Call> calls = removeSentCalls(call -> true);
    if (failure.getCode() == ErrorCode.UNAVAILABLE) {
      calls.forEach(call -> call.addAbandonedAttempts(1));
    }
    calls.addAll(removeUnsentCalls(call -> true));
    if (disconnected) {
      long delayMs = (long) MESSAGES_PER_CONNECT * router.pacer.getIntervalMs();
      nextConnectNanos = router.environment.getNanoTime() + MILLISECONDS.toNanos(delayMs);
    }
    disconnected = true;
    failAttempts(calls, failure);
  }

  /** A paced client would otherwise dial every node of a failed zone in every tick. */
  private boolean isConnectDeferred() {
    return stream == null && nextConnectNanos - router.environment.getNanoTime() > 0;
  }

  private List<Call> removeUnsentCalls(Predicate<Call> filter) {
    List<Call> calls = batcher.removeItems(filter);
    calls.addAll(window.removeWaitingItems(filter));
    return calls;
  }

  /** Returns those of the removed calls that have not been routed again. */
  private List<Call> removeSentCalls(Predicate<Call> filter) {
    List<Call> calls = new ArrayList<>();
    sentCalls.values().removeIf(call -> filter.test(call) && calls.add(call));
    calls.forEach(window::releaseItem);
    calls.removeIf(reroutedCalls::remove);
    return calls;
  }

  private void failAttempts(List<Call> calls, Failure failure) {
    lastError = failure.getMessage();
    // A node that refuses the credentials has answered, so later calls must not wait for it.
    responsive = failure.getCode() == ErrorCode.UNAUTHENTICATED;
    calls.forEach(call -> router.handleFailure(call, this, failure));
  }

  private Failure createSilenceFailure() {
    return Failures.createFailure(ErrorCode.UNAVAILABLE, describeSilence());
  }

  private String describeSilence() {
    return "Node " + address + " did not respond";
  }

  /** Each stream has its own channel, which avoids gRPC's reconnect backoff of a second or more. */
  private final class Stream implements ClientResponseObserver<RequestBatch, ResponseBatch> {
    final ManagedChannel channel;
    private @Nullable ClientCallStreamObserver<RequestBatch> sender;
    private boolean pingOutstanding;
    private long pingNanos;
    private long nodeTimeNanos = Long.MIN_VALUE;
    private @Nullable Future<?> idleCheck;

    Stream() {
      channel = channelFactory.get();
      CallOptions options = CallOptions.DEFAULT.withStreamTracerFactory(new ReceiveTracerFactory());
      ClientCalls.asyncBidiStreamingCall(
          channel.newCall(ExchangeServiceGrpc.getExchangeMethod(), options), this);
    }

    /** A part of a large response ends the silence, because the answer to a ping is behind it. */
    private final class ReceiveTracerFactory extends ClientStreamTracer.Factory {
      @Override
      public ClientStreamTracer newClientStreamTracer(
          ClientStreamTracer.StreamInfo info, Metadata headers) {
        return new ClientStreamTracer() {
          @Override
          public void inboundWireSize(long byteCount) {
            if (Stream.this.equals(stream)) {
              ticksSinceResponse = 0;
            }
          }
        };
      }
    }

    ClientCallStreamObserver<RequestBatch> getSender() {
      return requireNonNull(sender);
    }

    void closeChannel() {
      requireNonNull(idleCheck).cancel(false);
      channel.shutdownNow();
    }

    void sendPing() {
      if (!pingOutstanding) {
        pingOutstanding = true;
        pingNanos = router.environment.getNanoTime();
        writeCalls(List.of());
      }
    }

    boolean hasOverduePing() {
      return pingOutstanding
          && router.environment.getNanoTime() - pingNanos >= LEADER_REPORT_GAP_NANOS;
    }

    @Override
    public void beforeStart(ClientCallStreamObserver<RequestBatch> requestStream) {
      sender = requestStream;
      requestStream.setOnReadyHandler(batcher::scheduleFlush);
    }

    @Override
    public void onNext(ResponseBatch batch) {
      if (equals(stream)) {
        pingOutstanding = false;
        nodeTimeNanos = batch.getNodeTimeNanos();
        receiveBatch(batch);
      }
    }

    @Override
    public void onError(Throwable error) {
      if (equals(stream)) {
        ErrorCode code =
            switch (Status.fromThrowable(error).getCode()) {
              case UNAUTHENTICATED -> ErrorCode.UNAUTHENTICATED;
              case PERMISSION_DENIED -> ErrorCode.PERMISSION_DENIED;
              default -> ErrorCode.UNAVAILABLE;
            };
        String cause = Throwables.getRootCause(error).getMessage();
        closeStream(
            Failures.createFailure(
                code, "Connection to node %s failed: %s".formatted(address, cause)));
      }
    }

    @Override
    public void onCompleted() {
      onError(Status.UNAVAILABLE.withDescription("The node closed the stream").asException());
    }
  }
}
