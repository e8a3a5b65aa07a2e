package io.pinlog.sdk;

import java.util.Optional;

/** The final refusal of a {@link Context#sendSignal}. The receiver never applies that signal. */
public interface SignalRefusal {
  /** Returns the receiver's {@code TYPE/KEY}. */
  String getReceiverId();

  /** Returns the signal, if it has the name and schema version of {@code type}. */
  <T> Optional<T> findSignal(Class<T> type);

  /**
   * Returns {@code REJECTED}, {@code NOT_FOUND}, {@code INVALID_ARGUMENT} or {@code
   * LIMIT_EXCEEDED}.
   */
  String getCode();

  /**
   * With {@code REJECTED}, returns the reason that the receiver's logic gave, {@code
   * WORKFLOW_CLOSED} or {@code FAILED_BY_OPERATOR}. Otherwise it is empty.
   */
  String getReason();

  /** Returns a description for people. */
  String getMessage();
}
