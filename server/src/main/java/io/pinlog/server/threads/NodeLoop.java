package io.pinlog.server.threads;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.AbstractEventExecutor;
import io.netty.util.concurrent.Future;
import io.pinlog.core.step.RoundScheduler;
import io.pinlog.server.transport.EventLoops;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The thread that runs a node's rounds: the worker's link, the replica host and the peer
 * connections. It never waits for a disk or for user code, so neither can stop its heartbeats.
 * Waking it costs more than most of its tasks, so other threads do that as seldom as they can.
 */
public final class NodeLoop implements RoundScheduler.Loop {
  private static final Logger LOG = LoggerFactory.getLogger(NodeLoop.class);

  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  /** Bound in a thread that calls {@link #wakeUp} after its tasks. */
  private static final ScopedValue<NodeLoop> DEFERRING_LOOP = ScopedValue.newInstance();

  private final EventLoop eventLoop = EventLoops.createGroup("pinlog-loop", 1).next();
  private final Consumer<Throwable> fatalErrorHandler;
  private int cpuPercent = 100;
  private final RoundScheduler rounds;
  private volatile @Nullable Future<?> timer;

  NodeLoop(Consumer<Throwable> fatalErrorHandler) {
    this.fatalErrorHandler = fatalErrorHandler;
    rounds = new RoundScheduler(this, RoundScheduler.Pacing.forNode(CORE_COUNT, 0));
  }

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  /** The result belongs to the loop, unless a method says otherwise. */
  public RoundScheduler getRounds() {
    return rounds;
  }

  /** Only the loop may call this. */
  public void adaptPacing(int peerCount, int cpuPercent) {
    this.cpuPercent = cpuPercent;
    rounds.adaptPacing(CORE_COUNT, peerCount, cpuPercent);
  }

  /** Returns the last argument of {@link #adaptPacing}. Only the loop may call this. */
  public int getCpuPercent() {
    return cpuPercent;
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  /** An exception in {@code task} is fatal. After shutdown, the task is discarded. */
  @Override
  public void runOnLoop(Runnable task) {
    queueTask(task);
    if (!DEFERRING_LOOP.isBound()) {
      wakeUp();
    }
  }

  /** Like {@link #runOnLoop}, but does not wake the loop before a round whose timer is set. */
  public void runBeforeRound(Runnable task) {
    queueTask(task);
    // The loop clears its timer before it looks for tasks for the last time.
    if (timer == null) {
      wakeUp();
    }
  }

  /** Runs {@code proposer} on the loop, in a round. Thread-safe. */
  public void scheduleProposer(Runnable proposer) {
    if (eventLoop.inEventLoop()) {
      rounds.addProposer(proposer);
    } else {
      runOnLoop(() -> rounds.addProposer(proposer));
    }
  }

  /**
   * Returns an executor that passes a task to {@code target}. From the loop it does so after the
   * queued tasks, so that a round's responses wake {@code target} once.
   */
  public Executor deferExecutor(Executor target) {
    return task -> {
      if (eventLoop.inEventLoop()) {
        queueTask(
            () -> {
              try {
                target.execute(task);
              } catch (RejectedExecutionException e) {
                LOG.debug("Discarded a task after shutdown", e);
              }
            });
      } else {
        target.execute(task);
      }
    };
  }

  @Override
  public void setTimer(long delayNanos, Runnable task) {
    Future<?> previous = timer;
    if (previous != null) {
      previous.cancel(false);
    }
    timer =
        eventLoop.schedule(
            () -> {
              timer = null;
              runGuarded(task);
            },
            delayNanos,
            TimeUnit.NANOSECONDS);
  }

  /** Runs {@code task}, whose calls of {@link #runOnLoop} wait for {@link #wakeUp}. */
  void runWithoutWakeups(Runnable task) {
    ScopedValue.where(DEFERRING_LOOP, this).run(task);
  }

  void wakeUp() {
    if (!eventLoop.inEventLoop()) {
      try {
        eventLoop.execute(() -> {});
      } catch (RejectedExecutionException e) {
        LOG.debug("Did not wake the loop after shutdown", e);
      }
    }
  }

  void runGuarded(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException | Error e) {
      fatalErrorHandler.accept(e);
    }
  }

  private void queueTask(Runnable task) {
    try {
      ((AbstractEventExecutor) eventLoop).lazyExecute(() -> runGuarded(task));
    } catch (RejectedExecutionException e) {
      LOG.debug("Discarded a task after shutdown", e);
    }
  }
}
