package io.pinlog.worker.logic;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.pinlog.api.Hashes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.engine.StepResult;
import io.pinlog.engine.WorkflowInstance;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Calls user code on the current thread. If the watchdog abandons a call, the handler may repeat
 * the caller's work on a new thread, where the call with the same key fails at once. The usual
 * rules then decide whether a signal fails, a retry gets its original response or the stream parks.
 */
public final class LogicRunner {
  /** What a call computes. */
  public enum CallKind {
    STEP,
    DOWNCAST,
    REPLAY,
    RESTORE,
    SNAPSHOT,
    QUERY
  }

  /** Identifies a call across repetitions of the work on one stream. */
  public record CallKey(CallKind kind, ByteString release, String requestId) {
    public CallKey(CallKind kind, ByteString release) {
      this(kind, release, "");
    }
  }

  private final LogicWatchdog watchdog;
  private final @Nullable CpuShare share;
  private final Consumer<PinlogException> abandonmentHandler;
  // The watchdog's thread writes it between the old and the new thread.
  private @Nullable Map<CallKey, PinlogException> abandonedCalls;

  // Of the last call within the share.
  private @Nullable Failure timeout;

  private long callNanos;

  /** {@code abandonmentHandler} runs on the watchdog's thread, and must not block. */
  public LogicRunner(LogicWatchdog watchdog, Consumer<PinlogException> abandonmentHandler) {
    this(watchdog, null, abandonmentHandler);
  }

  /** With a {@code share}, a call may wait for it, and fail with {@code OVERLOADED}. */
  public LogicRunner(
      LogicWatchdog watchdog,
      @Nullable CpuShare share,
      Consumer<PinlogException> abandonmentHandler) {
    this.share = share;
    this.watchdog = watchdog;
    this.abandonmentHandler = abandonmentHandler;
  }

  /** Returns whether calls may wait for their application's share. */
  public boolean isThrottled() {
    return share != null && share.isThrottled();
  }

  /** Returns the duration of all calls within the share, without their waits for it. */
  public long getCallNanos() {
    return callNanos;
  }

  /** Executes {@code input}. One that has timed out on this release and state fails at once. */
  public StepResult runStep(ByteString release, WorkflowInstance instance, StreamRecord input) {
    CallKey key = new CallKey(CallKind.STEP, release, input.getRequestId());
    Function<LogicCall, StepResult> code = _ -> instance.executeInput(input);
    if (share == null) {
      return runCall(key, code);
    }
    StepResult result;
    try {
      result =
          runAttempt(
              key,
              code,
              share.hasLongInputs() && share.checkInput(createInputKey(release, instance, input)));
    } catch (LogicCall.PreemptionException e) {
      share.recordLongInput(createInputKey(release, instance, input), Optional.empty());
      result = runAttempt(key, code, true);
    }
    if (timeout != null && result instanceof StepResult.Refused) {
      share.recordLongInput(createInputKey(release, instance, input), Optional.of(timeout));
    }
    return result;
  }

  private static CpuShare.InputKey createInputKey(
      ByteString release, WorkflowInstance instance, StreamRecord input) {
    return new CpuShare.InputKey(
        release,
        instance.getStreamId(),
        instance.getNextPosition(),
        input.getRequestId(),
        Hashes.computeCrc32c(input.getPayload().toByteString()));
  }

  /**
   * Calls {@code logic}, which must be free of side effects. May throw {@link CallAbandonedError}.
   */
  public <T> T runLogic(CallKey key, Supplier<T> logic) {
    return runCall(key, _ -> logic.get());
  }

  /** Like {@link #runLogic}, with a new deadline whenever {@code logic} reads an item. */
  public <E, T> T runLogicPerItem(CallKey key, List<E> items, Function<List<E>, T> logic) {
    return runCall(
        key,
        call ->
            logic.apply(
                Lists.transform(
                    items,
                    item -> {
                      call.restartDeadline();
                      return item;
                    })));
  }

  private <T> T runCall(CallKey key, Function<LogicCall, T> code) {
    try {
      return runAttempt(key, code, false);
    } catch (LogicCall.PreemptionException e) {
      return runAttempt(key, code, true);
    }
  }

  private <T> T runAttempt(CallKey key, Function<LogicCall, T> code, boolean isLong) {
    PinlogException abandonment = abandonedCalls == null ? null : abandonedCalls.get(key);
    if (abandonment != null) {
      throw abandonment;
    }
    Consumer<PinlogException> handler =
        error -> {
          if (abandonedCalls == null) {
            abandonedCalls = new HashMap<>();
          }
          abandonedCalls.put(key, error);
          abandonmentHandler.accept(error);
        };
    if (share == null) {
      return watchdog.runRepeatable(key.release(), code, handler);
    }
    timeout = null;
    CpuShare.Permits permits =
        isLong ? share.longCallPermits : share.isThrottled() ? share.shortCallPermits : null;
    return watchdog.runInShare(
        key.release(),
        call -> runTimed(code, call),
        handler,
        share,
        permits,
        failure -> timeout = failure);
  }

  private <T> T runTimed(Function<LogicCall, T> code, LogicCall call) {
    long startNanos = watchdog.getNanoTime();
    try {
      return code.apply(call);
    } finally {
      callNanos += watchdog.getNanoTime() - startNanos;
    }
  }
}
