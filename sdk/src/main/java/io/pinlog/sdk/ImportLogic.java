package io.pinlog.sdk;

/** Logic whose streams can start as rows of a legacy database. */
public interface ImportLogic<S, E> extends Logic<S, E> {
  /** Folds one legacy row change into the state. History makes no decisions. */
  S applyRowChange(S state, RowChange change);

  /**
   * Runs once after the cutover and before the first signal: the step that starts the timers, or
   * completes a workflow that the legacy system had closed.
   */
  S completeImport(S state, Context context);
}
