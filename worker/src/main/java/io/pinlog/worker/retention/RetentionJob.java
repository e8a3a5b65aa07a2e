package io.pinlog.worker.retention;

import com.google.common.base.Suppliers;
import com.google.common.collect.Comparators;
import com.google.common.collect.Multiset;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RetentionPolicies;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.RetentionCommand;
import io.pinlog.api.v1.RetentionPolicy;
import io.pinlog.api.v1.RetentionState;
import io.pinlog.api.v1.RetentionStatus;
import io.pinlog.api.v1.TrimNoticesCommand;
import io.pinlog.api.v1.TypeRetention;
import io.pinlog.worker.deploy.BackgroundLoop;
import io.pinlog.worker.extension.WorkerContext;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies the retention policies of one partition, and removes its old {@code DELETED} records. It
 * is busy for at most half of the time, and reads nothing while the partition has neither.
 */
final class RetentionJob implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RetentionJob.class);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  private static final Duration IDLE_INTERVAL = Duration.ofHours(1);

  private final WorkerContext context;
  private final LedGroup group;
  private final DeletionHolds holds;
  private final UnindexedDeliveries unindexedDeliveries;
  private final Multiset<String> uploadingStreamIds;
  private final RetentionStore store;
  private final BackgroundLoop loop;
  private final Map<RetentionPolicy, PolicyRunner> runners = new ConcurrentHashMap<>();
  private final Map<String, String> errorsByType = new ConcurrentHashMap<>();
  private long configurationIndex;
  private boolean hasConvertedHandoffs;

  RetentionJob(
      WorkerContext context,
      LedGroup group,
      DeletionHolds holds,
      Multiset<String> uploadingStreamIds,
      UnindexedDeliveries unindexedDeliveries) {
    this.context = context;
    this.group = group;
    this.holds = holds;
    this.uploadingStreamIds = uploadingStreamIds;
    this.unindexedDeliveries = unindexedDeliveries;
    store = new RetentionStore(context.getExecutor(), group.getSlots());
    loop =
        new BackgroundLoop(
            context.getEnvironment(),
            "retention-" + group.getGroupId(),
            RETRY_INTERVAL,
            this::runIteration);
    loop.start();
  }

  /** A change of policy raises the index. Calls must be serialized. */
  void observeConfiguration(long index) {
    if (index != configurationIndex) {
      configurationIndex = index;
      wakeUp();
    }
  }

  LedGroup getGroup() {
    return group;
  }

  void wakeUp() {
    loop.wakeUp();
  }

  RetentionStatus getStatus(RetentionPolicy policy) {
    PolicyRunner runner = runners.get(policy);
    RetentionStatus.Builder status =
        runner == null ? RetentionStatus.newBuilder() : runner.describeProgress();
    return status
        .setPolicy(policy)
        .setProblem(errorsByType.getOrDefault(policy.getStreamType(), status.getProblem()))
        .build();
  }

  @Override
  public void close() {
    loop.close();
  }

  private Duration runIteration() {
    context.yieldToFailoverBacklog();
    RetentionState state;
    try {
      state = store.readState();
    } catch (PinlogException e) {
      if (!isTransient(e)) {
        throw e;
      }
      return RETRY_INTERVAL;
    }
    runners
        .keySet()
        .retainAll(state.getTypesList().stream().map(TypeRetention::getPolicy).toList());
    Duration delay = hasConvertedHandoffs ? IDLE_INTERVAL : convertHandoffs();
    for (TypeRetention type : state.getTypesList()) {
      delay = Comparators.min(delay, holds.isHeld() ? RETRY_INTERVAL : processType(state, type));
    }
    return delay;
  }

  /** Returns the delay until the next batch. Its failure does not stop the policies. */
  private Duration convertHandoffs() {
    long startNanos = context.getEnvironment().getNanoTime();
    try {
      hasConvertedHandoffs = !store.readPartitionState().getHasUnconvertedHandoffs();
      if (hasConvertedHandoffs) {
        return IDLE_INTERVAL;
      }
      store.advanceConversion();
      return Duration.ofNanos(context.getEnvironment().getNanoTime() - startNanos);
    } catch (PinlogException e) {
      LOG.debug("Cannot convert the handoffs of partition {}", group.getGroupId(), e);
      return RETRY_INTERVAL;
    }
  }

  /** Returns the delay until the type has more work. Its failure does not stop the other types. */
  private Duration processType(RetentionState state, TypeRetention type) {
    RetentionPolicy policy = type.getPolicy();
    Supplier<PolicyRunner.Watermark> watermark = () -> readWatermark(policy.getStreamType());
    try {
      if (context.getEnvironment().isTimeDisputed()) {
        throw new PinlogException(
            ErrorCode.UNAVAILABLE,
            "Nothing expires while no majority of the leader and its peers agrees on the time; synchronize the nodes' clocks");
      }
      Duration delay = trimNotices(type, Suppliers.memoize(watermark::get));
      if (RetentionPolicies.isActive(policy)) {
        PolicyRunner runner =
            runners.computeIfAbsent(
                policy,
                _ ->
                    new PolicyRunner(
                        context, store, holds, uploadingStreamIds, unindexedDeliveries, policy));
        delay = Comparators.min(delay, runner.applyPolicy(state, type.getStored(), watermark));
      }
      errorsByType.remove(policy.getStreamType());
      return delay;
    } catch (PinlogException e) {
      String message = e.getFailure().getMessage();
      if (!message.equals(errorsByType.put(policy.getStreamType(), message)) && !isTransient(e)) {
        LOG.warn(
            "Retention of {} in partition {} failed and will be retried: {}",
            policy.getStreamType(),
            group.getGroupId(),
            message);
      }
      return RETRY_INTERVAL;
    }
  }

  private Duration trimNotices(TypeRetention type, Supplier<PolicyRunner.Watermark> watermark) {
    long maxTimeMs =
        context.getEnvironment().getTimeMs()
            - RetentionPolicies.getNoticePeriodMs(type.getPolicy());
    // The extra second lets one command remove many notices.
    long waitMs = type.getOldestNotice().getTimeMs() + RETRY_INTERVAL.toMillis() - maxTimeMs;
    if (!type.hasOldestNotice()) {
      return IDLE_INTERVAL;
    } else if (waitMs > 0) {
      return Duration.ofMillis(waitMs);
    } else if (watermark.get().logIndex() < type.getOldestNotice().getLogIndex()) {
      return RETRY_INTERVAL;
    }
    long startNanos = context.getEnvironment().getNanoTime();
    store.executeCommand(
        RetentionCommand.newBuilder()
            .setTrimNotices(
                TrimNoticesCommand.newBuilder()
                    .setStreamType(type.getPolicy().getStreamType())
                    .setMaxTimeMs(maxTimeMs)
                    .setMaxLogIndex(watermark.get().logIndex())));
    return Duration.ofNanos(context.getEnvironment().getNanoTime() - startNanos);
  }

  private PolicyRunner.Watermark readWatermark(String streamType) {
    var check = new ProjectionCheck(context.getExecutor(), group);
    return check.listReaders(streamType, /* includesForgetting= */ true).stream()
        .map(
            reader ->
                new PolicyRunner.Watermark(
                    isOwned(reader) ? check.readAppliedIndex(reader, streamType, true) : 0,
                    reader.name()))
        .min(Comparator.comparingLong(PolicyRunner.Watermark::logIndex))
        .orElse(new PolicyRunner.Watermark(Long.MAX_VALUE, ""));
  }

  private boolean isOwned(ProjectionCheck.Reader reader) {
    return context.getOwnedApplications().stream()
        .anyMatch(
            owned ->
                owned.groupId() == group.getGroupId()
                    && owned.deployment().getApplication().equals(reader.application())
                    && owned.deployment().getGeneration() == reader.generation());
  }

  private static boolean isTransient(PinlogException error) {
    return error.isRetryable() || error.getCode() == ErrorCode.WRONG_PARTITION;
  }
}
