package io.pinlog.worker.logic;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  private final Consumer<PinlogException> abandonmentHandler;
  // The watchdog's thread writes it between the old and the new thread.
  private @Nullable Map<CallKey, PinlogException> abandonedCalls;

  /** {@code abandonmentHandler} runs on the watchdog's thread, and must not block. */
  public LogicRunner(LogicWatchdog watchdog, Consumer<PinlogException> abandonmentHandler) {
    this.watchdog = watchdog;
    this.abandonmentHandler = abandonmentHandler;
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
    PinlogException abandonment = abandonedCalls == null ? null : abandonedCalls.get(key);
    if (abandonment != null) {
      throw abandonment;
    }
    return watchdog.runRepeatable(
        code,
        error -> {
          if (abandonedCalls == null) {
            abandonedCalls = new HashMap<>();
          }
          abandonedCalls.put(key, error);
          abandonmentHandler.accept(error);
        });
  }
}
