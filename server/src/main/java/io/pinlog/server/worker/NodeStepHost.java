package io.pinlog.server.worker;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestValidator;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ReplayCounts;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.core.step.RoundScheduler;
import io.pinlog.core.step.StepDriver;
import io.pinlog.core.step.StepHost;
import io.pinlog.server.cluster.ClusterNode;
import io.pinlog.server.group.LocalGroup;
import io.pinlog.server.monitoring.LatencyBuckets;
import io.pinlog.server.threads.NodeLoop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Connects a {@link StepDriver} to the node's replicas, its event loop and its metrics. */
final class NodeStepHost implements StepHost {
  static final long CAPACITY_BYTES = Math.min(Runtime.getRuntime().maxMemory() / 16, 64 << 20);

  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  /** Enough to saturate the node. More would only lengthen the worker's round trips. */
  private static final long WINDOW_BYTES = Math.min(CAPACITY_BYTES / 4, (6L + CORE_COUNT) << 20);

  private enum Access {
    COMMAND,
    QUERY,
    SPECULATIVE_QUERY
  }

  private final ClusterNode node;
  private final NodeLoop loop;
  private final RoundScheduler rounds;
  private final StepDriver driver;

  private volatile Map<Stage, Timer> stageTimers = Map.of();
  private final Map<Integer, Long> standbyRoundStartNanos = new ConcurrentHashMap<>();
  private final AtomicLong replayedRecordCount = new AtomicLong();
  private final AtomicLong replaySkipCount = new AtomicLong();
  private volatile long admittedBytes;
  private volatile boolean preparing;
  private @Nullable Channel channel;
  private boolean flushQueued;

  NodeStepHost(ClusterNode node) {
    this.node = node;
    loop = node.getLoop();
    rounds = loop.getRounds();
    driver = new StepDriver(this, CAPACITY_BYTES, WINDOW_BYTES);
    loop.runOnLoop(() -> rounds.setDispatcher(this::dispatchCalls));
  }

  StepDriver getDriver() {
    return driver;
  }

  void setChannel(Channel channel) {
    this.channel = channel;
    preparing = true;
  }

  /** Thread-safe. */
  long getAdmittedBytes() {
    return admittedBytes;
  }

  void publishAdmittedBytes() {
    admittedBytes = driver.getAdmittedBytes();
  }

  /** Thread-safe. */
  void bindMetrics(MeterRegistry registry) {
    stageTimers =
        Maps.toMap(
            EnumSet.allOf(Stage.class),
            stage ->
                Timer.builder("pinlog.step.stage")
                    .description("The time of a batch's first step in one stage")
                    .tag("stage", stage.name().toLowerCase(Locale.ROOT))
                    .serviceLevelObjectives(LatencyBuckets.createBounds())
                    .register(registry));
    FunctionCounter.builder(
            "pinlog.background.replay.records", replayedRecordCount, AtomicLong::get)
        .description("The records that the background replay has reproduced")
        .register(registry);
    FunctionCounter.builder("pinlog.background.replay.skips", replaySkipCount, AtomicLong::get)
        .description("How often the background replay has passed over new records")
        .register(registry);
  }

  @Override
  public void recordReplayCounts(ReplayCounts counts) {
    replayedRecordCount.addAndGet(counts.getRecordCount());
    replaySkipCount.addAndGet(counts.getSkipCount());
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public void runOnDriver(Runnable task) {
    loop.runOnLoop(task);
  }

  /** The flush follows the loop's queued tasks, so that their messages share its batch. */
  @Override
  public void requestFlush(boolean urgent) {
    rounds.requestRound();
    if (urgent && !flushQueued) {
      flushQueued = true;
      loop.runOnLoop(
          () -> {
            flushQueued = false;
            driver.flushMessages();
          });
    }
  }

  @Override
  public void finishExecution(boolean isAwaited) {
    rounds.finishExecution(isAwaited);
  }

  @Override
  public int getCpuPercent() {
    return loop.getCpuPercent();
  }

  @Override
  public void sendBatch(ByteBuffer batch) {
    Channel target = requireNonNull(channel);
    ByteBuf frame = target.alloc().directBuffer(Integer.BYTES + batch.remaining());
    target.writeAndFlush(frame.writeInt(batch.remaining()).writeBytes(batch), target.voidPromise());
  }

  @Override
  public CompletableFuture<List<Response>> executeAppends(
      int groupId, ByteString appends, int count) {
    LocalGroup group = node.findGroup(groupId);
    return group == null
        ? CompletableFuture.completedFuture(
            Collections.nCopies(count, createNotLeaderResponse(-1, groupId)))
        : group.executeAppends(appends, count);
  }

  @Override
  public List<CompletableFuture<Response>> executeRequests(int groupId, List<Request> requests) {
    LocalGroup group = node.findGroup(groupId);
    if (group == null) {
      return Collections.nCopies(
          requests.size(), CompletableFuture.completedFuture(createNotLeaderResponse(-1, groupId)));
    }
    List<CompletableFuture<Response>> results = new ArrayList<>(requests.size());
    Map<Access, List<Integer>> indexesByAccess = new EnumMap<>(Access.class);
    for (Request request : requests) {
      try {
        RequestValidator.validateRequest(request);
        indexesByAccess
            .computeIfAbsent(classifyRequest(request), _ -> new ArrayList<>())
            .add(results.size());
        results.add(new CompletableFuture<>());
      } catch (PinlogException e) {
        results.add(CompletableFuture.completedFuture(e.toResponse()));
      }
    }
    indexesByAccess.forEach(
        (access, indexes) -> {
          List<Request> batch = indexes.stream().map(requests::get).toList();
          CompletableFuture<List<Response>> execution =
              switch (access) {
                case COMMAND -> group.executeCommands(batch);
                case QUERY -> group.executeQueries(batch);
                case SPECULATIVE_QUERY -> group.executeQueriesWithoutBarrier(batch);
              };
          execution.thenAccept(
              responses -> {
                for (int index = 0; index < indexes.size(); index++) {
                  results.get(indexes.get(index)).complete(responses.get(index));
                }
              });
        });
    return results;
  }

  @Override
  public CompletableFuture<Response> executeWithoutBarrier(int groupId, Request query) {
    LocalGroup group = node.findGroup(groupId);
    return group == null
        ? CompletableFuture.completedFuture(createNotLeaderResponse(-1, groupId))
        : group.executeQueriesWithoutBarrier(List.of(query)).thenApply(List::getFirst);
  }

  @Override
  public Response createNotLeaderResponse(int slot, int groupId) {
    LocalGroup group = slot >= 0 ? node.findGroupBySlot(slot) : node.findGroup(groupId);
    return group != null
        ? group.createNotLeaderResponse()
        : Failures.createResponse(
            ErrorCode.NOT_LEADER, "The node does not lead the request's group");
  }

  @Override
  public String findApplication(int groupId, String streamType) {
    LocalGroup group = node.findGroup(groupId);
    return group == null ? "" : group.findApplication(streamType);
  }

  @Override
  public void recordStage(Stage stage, long durationNanos) {
    Timer timer = stageTimers.get(stage);
    if (timer != null) {
      timer.record(durationNanos, NANOSECONDS);
    }
  }

  @Override
  public void recordStandbyRound(int groupId, long durationNanos) {
    standbyRoundStartNanos.put(groupId, System.nanoTime() - durationNanos);
  }

  @Override
  public void recordPreparationEnd() {
    preparing = false;
  }

  /** Thread-safe. */
  boolean isPreparing() {
    return preparing;
  }

  /** Thread-safe. */
  long getStandbyLagMs(int groupId) {
    Long startNanos = standbyRoundStartNanos.get(groupId);
    return startNanos == null
        ? Long.MAX_VALUE
        : NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  private static Access classifyRequest(Request request) {
    if (request.hasStoreCommand()) {
      return Access.COMMAND;
    }
    // A step checks its task again, and a later scan finds one that was missed.
    return request.getStoreQuery().getLoadStream().getSpeculative()
            || request.getStoreQuery().hasListDueTasks()
        ? Access.SPECULATIVE_QUERY
        : Access.QUERY;
  }

  private int dispatchCalls() {
    int callCount = driver.flushBatch();
    publishAdmittedBytes();
    return callCount;
  }
}
