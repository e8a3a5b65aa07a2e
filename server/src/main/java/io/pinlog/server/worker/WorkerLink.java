package io.pinlog.server.worker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.micrometer.core.instrument.MeterRegistry;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.pinlog.api.ClockLimits;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.ClusterTime;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.core.step.SlotCredit;
import io.pinlog.core.step.StepDriver;
import io.pinlog.core.step.WorkerCall;
import io.pinlog.server.cluster.ClusterNode;
import io.pinlog.server.leadership.WarmUp;
import io.pinlog.server.leadership.WorkerMonitor;
import io.pinlog.server.threads.NodeLoop;
import io.pinlog.server.transport.EventLoops;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The node's end of the Unix socket to its worker. It runs the {@link StepDriver} on the {@link
 * NodeLoop}, and watches the worker's heartbeats. Thread-safe.
 */
public final class WorkerLink implements WorkerMonitor, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerLink.class);
  private static final int TICK_MS = 100;

  /**
   * Silence is counted in ticks, so that a pause of this process does not count as the worker's.
   */
  private static final int MAX_SILENT_TICKS = 7;

  /** How long the worker may still answer requests for a group that the node no longer leads. */
  private static final int REVOCATION_GRACE_MS = 50;

  private final ClusterNode node;
  private final EventLoop loop;
  private final NodeStepHost host;
  private final StepDriver driver;
  private final LongAdder outageCount = new LongAdder();
  private volatile boolean available;
  private volatile long delayNanos;
  private volatile long slotCreditBytes = SlotCredit.IDLE_BYTES;
  private volatile LongSupplier workerCpuNanos = () -> 0;
  private volatile LongSupplier workerProcessId = () -> 0;
  private volatile @Nullable Channel listener;
  private volatile @Nullable WarmUp warmUp;
  private final Assignment.Builder assignment = Assignment.newBuilder();
  private @Nullable Session session;

  /** Creates a link whose worker is not yet available. */
  public WorkerLink(ClusterNode node) {
    this.node = node;
    loop = node.getLoop().getEventLoop();
    host = new NodeStepHost(node);
    driver = host.getDriver();
    node.setLeadershipEligible(false);
  }

  /**
   * Listens for one worker, and returns the path to which it connects. Only this user can reach the
   * socket, and it is removed when the worker has connected. Blocks.
   */
  public Path openSocket() throws IOException {
    close();
    Path directory = Files.createTempDirectory("pinlog-");
    Path path = directory.resolve("worker");
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loop)
            .channel(EventLoops.getUnixServerChannelType())
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel.parent().close();
                    channel.pipeline().addLast(new BatchDecoder(), new Session(channel));
                  }
                })
            .bind(EventLoops.createUnixAddress(path))
            .awaitUninterruptibly();
    listener = binding.channel();
    binding
        .channel()
        .closeFuture()
        .addListener(
            _ -> {
              Files.deleteIfExists(path);
              Files.deleteIfExists(directory);
            });
    if (!binding.isSuccess()) {
      throw new IOException("Cannot listen for the worker at " + path, binding.cause());
    }
    return path;
  }

  /** Supplies the CPU time that the worker process has used. */
  public void setCpuTimeSupplier(LongSupplier cpuNanos) {
    workerCpuNanos = cpuNanos;
  }

  public void setProcessIdSupplier(LongSupplier processId) {
    workerProcessId = processId;
  }

  @Override
  public long getProcessId() {
    return workerProcessId.getAsLong();
  }

  /** Sets the warm-up that the node requires after each start of a worker. */
  public void setWarmUp(WarmUp warmUp) {
    this.warmUp = warmUp;
  }

  public void bindMetrics(MeterRegistry registry) {
    host.bindMetrics(registry);
  }

  /** Returns whether a worker is attached and sends heartbeats. */
  public boolean isAvailable() {
    return available;
  }

  /** Returns how often an available worker has become unavailable. */
  public long getOutageCount() {
    return outageCount.sum();
  }

  /** Returns {@link StepDriver#getDelayNanos} as of the last tick. */
  @Override
  public long getQueueDelayMs() {
    return delayNanos / 1_000_000;
  }

  /** Returns the cost of the workflow requests that are queued or in the worker. */
  public long getAdmittedBytes() {
    return host.getAdmittedBytes();
  }

  public long getSlotCreditBytes() {
    return slotCreditBytes;
  }

  public long getFreeBytes() {
    return NodeStepHost.CAPACITY_BYTES - host.getAdmittedBytes();
  }

  public void updateAssignment(List<LedGroup> ledGroups) {
    List<LedGroup> groups = ledGroups.stream().filter(group -> !group.getIsPassive()).toList();
    loop.execute(
        () -> {
          assignment.setClusterTime(node.readClusterTime());
          assignment.setInitialFeatureLevel(node.getClusterMap().getInitialFeatureLevel());
          driver.setAssignment(assignment.clearGroups().addAllGroups(groups).build());
        });
    loop.schedule(driver::failRevokedCalls, REVOCATION_GRACE_MS, MILLISECONDS);
  }

  @Override
  public void setStandbyGroupIds(List<Integer> groupIds) {
    loop.execute(
        () ->
            driver.setAssignment(
                assignment.clearStandbyGroupIds().addAllStandbyGroupIds(groupIds).build()));
  }

  @Override
  public long getStandbyLagMs(int groupId) {
    return host.getStandbyLagMs(groupId);
  }

  @Override
  public boolean isPreparing() {
    return host.isPreparing();
  }

  public void forwardCalls(List<WorkerCall> calls) {
    node.getLoop().runBeforeRound(() -> driver.admitCalls(calls));
  }

  /** Stops listening. An attached worker stays attached. */
  @Override
  public void close() {
    Channel current = listener;
    if (current != null) {
      current.close().awaitUninterruptibly();
    }
  }

  /** Tells the worker of a change that is larger than the error of a measurement. */
  private void updateClusterTime() {
    ClusterTime time = node.readClusterTime();
    ClusterTime sent = assignment.getClusterTime();
    if (time.getDisputed() != sent.getDisputed()
        || time.getContradicted() != sent.getContradicted()
        || Math.max(
                Math.abs(time.getMonotonicOffsetMs() - sent.getMonotonicOffsetMs()),
                Math.abs(time.getLocalOffsetMs() - sent.getLocalOffsetMs()))
            > ClockLimits.MAX_SKEW_MS / 4) {
      driver.setAssignment(assignment.setClusterTime(time).build());
    }
  }

  /** The connection of one worker process. */
  private final class Session extends SimpleChannelInboundHandler<byte[]> {
    private final Channel channel;
    // Absent until the first heartbeat, which the worker sends when it may take ownership.
    private @Nullable WorkerProgressProbe probe;
    private int silentTicks;

    Session(Channel channel) {
      this.channel = channel;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      if (session != null) {
        session.setAvailable(false);
        session.channel.close();
      }
      session = this;
      host.setChannel(channel);
      driver.replaceWorker();
      scheduleTick();
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, byte[] batch) {
      if (equals(session)) {
        if (probe == null) {
          probe = new WorkerProgressProbe(() -> workerCpuNanos.getAsLong());
          Optional.ofNullable(warmUp).ifPresent(node::requireWarmUp);
        }
        silentTicks = 0;
        setAvailable(true);
        driver.receiveBatch(batch);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      setAvailable(false);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!(cause instanceof IOException)) {
        LOG.error("Disconnecting the worker", cause);
      }
      context.close();
    }

    private void setAvailable(boolean newValue) {
      if (equals(session) && available != newValue) {
        LOG.info("The worker is {}", newValue ? "available" : "unavailable");
        available = newValue;
        if (!newValue) {
          outageCount.increment();
        }
        node.setLeadershipEligible(newValue);
        driver.setWorkerAvailable(newValue);
      }
    }

    /** An idle link counts two ticks per wakeup. */
    private void scheduleTick() {
      int tickCount =
          driver.getDispatchedCount() == 0 && silentTicks < MAX_SILENT_TICKS / 2 ? 2 : 1;
      loop.schedule(() -> runTicks(tickCount), (long) tickCount * TICK_MS, MILLISECONDS);
    }

    /** Continues after a disconnection, so that requests expire until the next worker connects. */
    private void runTicks(int tickCount) {
      if (!equals(session)) {
        return;
      }
      silentTicks += silentTicks == 0 ? 1 : tickCount;
      scheduleTick();
      updateClusterTime();
      driver.expireCalls();
      host.publishAdmittedBytes();
      slotCreditBytes = SlotCredit.computeNextBytes(slotCreditBytes, driver.sampleMaxStreamBytes());
      delayNanos = driver.getDelayNanos();
      boolean running = probe != null && probe.pollProgress(silentTicks);
      if (silentTicks >= MAX_SILENT_TICKS && !running) {
        setAvailable(false);
      }
    }
  }
}
