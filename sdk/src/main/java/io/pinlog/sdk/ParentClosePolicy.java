package io.pinlog.sdk;

/** What happens to a running child when its parent completes or is cancelled. */
public enum ParentClosePolicy {
  /** The child is cancelled without running its logic. */
  TERMINATE,
  /** The child's {@link CancellationHandler} gets a request. A child without one keeps running. */
  REQUEST_CANCEL,
  /** The child keeps running. */
  ABANDON
}
