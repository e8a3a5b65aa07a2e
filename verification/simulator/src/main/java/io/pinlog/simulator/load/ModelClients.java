package io.pinlog.simulator.load;

import io.grpc.ManagedChannel;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.pinlog.api.v1.Payload;
import io.pinlog.client.WorkflowClient;
import io.pinlog.client.internal.routing.Call;
import io.pinlog.client.internal.routing.ClientEnvironment;
import io.pinlog.client.internal.routing.Router;
import io.pinlog.simulator.kernel.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Sends signals through production routers, whose event loop runs on the simulated clock. */
final class ModelClients implements ClientEnvironment {
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(10);
  private static final int MAX_CLIENT_COUNT = 8;

  /** Steps per second. */
  double rate;

  /** A signal that is due while this many are outstanding is not sent. */
  int maxInFlightCount = Integer.MAX_VALUE;

  private final ModelCluster cluster;
  private final Scheduler scheduler;
  private final EmbeddedChannel loopOwner = new EmbeddedChannel();
  private final List<Router> routers = new ArrayList<>();
  private final SequencedMap<Long, Long> startMsBySignal = new LinkedHashMap<>();
  private final double hotShare;
  private double dueCount;
  private long signalCount;
  private long maxLatencyMs;

  ModelClients(ModelCluster cluster) {
    this.cluster = cluster;
    scheduler = cluster.scheduler;
    hotShare = scheduler.random.nextDouble();
    loopOwner.freezeTime();
    List<String> addresses = cluster.nodes.stream().map(node -> node.address).toList();
    for (int index = scheduler.random.nextInt(MAX_CLIENT_COUNT); index >= 0; index--) {
      routers.add(new Router(addresses, loopOwner.eventLoop(), REQUEST_TIMEOUT, this));
    }
  }

  /** Returns how long the oldest outstanding signal has waited. */
  long getBacklogMs() {
    return startMsBySignal.isEmpty()
        ? 0
        : scheduler.getTimeMillis() - startMsBySignal.firstEntry().getValue();
  }

  /** Returns the worst latency since the previous call. */
  long takeMaxLatencyMs() {
    long latencyMs = Math.max(maxLatencyMs, getBacklogMs());
    maxLatencyMs = 0;
    return latencyMs;
  }

  void runTick(long durationMs) {
    for (dueCount += rate * durationMs / 1_000; dueCount >= 1; dueCount--) {
      if (startMsBySignal.size() < maxInFlightCount) {
        sendSignal(drawStreamId());
      }
    }
    loopOwner.advanceTimeBy(durationMs, TimeUnit.MILLISECONDS);
    loopOwner.runPendingTasks();
    loopOwner.checkException();
  }

  @Override
  public long getNanoTime() {
    return scheduler.getTimeMillis() * 1_000_000;
  }

  @Override
  public RandomGenerator getRandom() {
    return scheduler.random;
  }

  @Override
  public Supplier<ManagedChannel> createChannelFactory(String address, EventLoop loop) {
    return () ->
        new ModelChannel(
            scheduler,
            cluster.nodes.stream()
                .filter(node -> node.address.equals(address))
                .findAny()
                .orElseThrow());
  }

  private String drawStreamId() {
    double remainingShare = scheduler.random.nextDouble();
    Iterator<ModelPartition> partitions = cluster.partitions.iterator();
    ModelPartition partition;
    do {
      partition = partitions.next();
      remainingShare -= partition.loadShare;
    } while (remainingShare > 0 && partitions.hasNext());
    return scheduler.drawBoolean(hotShare)
        ? partition.streamIds.getFirst()
        : scheduler.drawElement(partition.streamIds);
  }

  private void sendSignal(String streamId) {
    long number = ++signalCount;
    long startMs = scheduler.getTimeMillis();
    startMsBySignal.put(number, startMs);
    Router router = scheduler.drawElement(routers);
    WorkflowClient client =
        new WorkflowClient(
            request -> {
              Call call = router.createCall(request, REQUEST_TIMEOUT);
              router.routeCall(call);
              return call.future;
            });
    var _ =
        client
            .sendSignal(streamId, "r" + number, Payload.newBuilder().setType("Add").build())
            .whenComplete(
                (_, error) -> {
                  startMsBySignal.remove(number);
                  maxLatencyMs = Math.max(maxLatencyMs, scheduler.getTimeMillis() - startMs);
                  cluster.coverage.incrementCount(LoadPath.STEP_ACKNOWLEDGED);
                  if (error != null) {
                    // The future would swallow the exception.
                    scheduler.scheduleTask(
                        0,
                        () ->
                            LoadInvariant.NO_FAILED_REQUEST.checkCondition(false, error::toString));
                  }
                });
  }
}
