package io.pinlog.core.replica.host;

import io.pinlog.core.replica.HostEnvironment;
import io.pinlog.core.replica.ReplicaEvent;
import io.pinlog.core.replica.ReplicaOptions;
import io.pinlog.core.replica.SplitHandler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What all replicas of a host share. Confined to the event loop unless stated otherwise. */
final class HostContext {
  final long nodeId;
  final ReplicaOptions options;
  final HostEnvironment environment;
  final Outbox outbox;
  final Set<Group> unflushedGroups = new LinkedHashSet<>();
  final Set<Group> unsyncedGroups = new LinkedHashSet<>();
  final ByteRateLimiter moveRateLimiter = new ByteRateLimiter();
  final Set<Long> lostNodeIds = new HashSet<>();
  final List<Consumer<ReplicaEvent>> eventListeners = new ArrayList<>();

  /** The size of all incomplete proposals and reads. Updated from any thread. */
  final AtomicLong pendingBytes = new AtomicLong();

  /** Advances with ticks and excludes the time during which this process was paused. */
  long timeMs = 1;

  Set<Integer> startedGroupIds = Set.of();
  Set<Integer> heldGroupIds = Set.of();
  boolean healthExtended;
  boolean leadershipAvoided;
  boolean successionAvoided;
  boolean transfersResumable;
  boolean paced;

  /** Unless this is set, a paced host leaves its unsynced writes to the next tick. */
  boolean syncDue;

  long slowDiskAvoidanceUntilMs;
  long slowDiskTransferUntilMs;
  int exportCount;
  @Nullable SplitHandler splitHandler;

  private final AtomicBoolean failed = new AtomicBoolean();
  private final Runnable flushTask;
  private boolean flushScheduled;

  HostContext(
      long nodeId, ReplicaOptions options, HostEnvironment environment, Runnable flushTask) {
    this.flushTask = flushTask;
    this.nodeId = nodeId;
    this.options = options;
    this.environment = environment;
    outbox = new Outbox(environment.transport());
  }

  void requestFlush(Group group) {
    unflushedGroups.add(group);
    scheduleFlush();
  }

  /** The flush runs after the tasks already queued on the loop, which batches their effects. */
  void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      runOnLoop(
          () -> {
            flushScheduled = false;
            flushTask.run();
          });
    }
  }

  /** Runs {@code task} now, unless the host has failed. An exception is fatal. Thread-safe. */
  void runGuarded(Runnable task) {
    if (!failed.get()) {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        reportFatalError(e);
      }
    }
  }

  /** Queues {@code task} on the event loop. Thread-safe. */
  void runOnLoop(Runnable task) {
    environment.eventLoop().execute(() -> runGuarded(task));
  }

  /** Stops all further processing. Thread-safe. */
  void reportFatalError(Throwable error) {
    if (failed.compareAndSet(false, true)) {
      environment.fatalErrorHandler().accept(unwrapError(error));
    }
  }

  void publishEvent(int groupId, ReplicaEvent.Kind kind, String detail) {
    ReplicaEvent event = new ReplicaEvent(groupId, kind, detail);
    eventListeners.forEach(listener -> listener.accept(event));
  }

  static Throwable unwrapError(Throwable error) {
    return error instanceof CompletionException && error.getCause() != null
        ? error.getCause()
        : error;
  }
}
