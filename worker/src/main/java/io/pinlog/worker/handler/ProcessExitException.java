package io.pinlog.worker.handler;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;

/** A handler process ended during a call. */
public final class ProcessExitException extends Exception {
  private final boolean onlyCall;

  ProcessExitException(String message, boolean onlyCall) {
    super(message);
    this.onlyCall = onlyCall;
  }

  /** Returns whether no other call was running, so that this one is the probable cause. */
  public boolean wasOnlyCall() {
    return onlyCall;
  }

  public PinlogException toFailure(ErrorCode code) {
    return new PinlogException(code, String.valueOf(getMessage()), this);
  }
}
