package io.pinlog.core.replica;

/**
 * The deterministic, replicated state of one group.
 *
 * <p>The host reads the applied index and the descriptor once when it opens the replica. All other
 * calls, including those on exports and imports, run on the group's serial executor and may block.
 * After a crash, the state must be exactly the state at some index at or above the last reported
 * durable index, including the applied index and the descriptor.
 *
 * <p>A {@link CorruptDataException} makes the replica import a peer's state. Any other exception
 * stops the node, so a refused command is a result, not an exception.
 *
 * @param <R> the result of a command
 */
public interface StateMachine<R> {
  /** Applies the command at {@code index}, which is the applied index plus one. */
  R applyCommand(long index, byte[] command);

  /** Advances over the non-command entry at {@code index} and stores {@code descriptor} with it. */
  void applyDescriptor(long index, byte[] descriptor);

  /** Returns whether a split entry for {@code childId} would take effect as the next entry. */
  default boolean canSplit(int childId) {
    return false;
  }

  /**
   * Like {@link #applyDescriptor}, for a split entry. If it takes effect, the child's part of the
   * state is dropped.
   */
  default void applySplit(long index, byte[] descriptor, int childId) {
    applyDescriptor(index, descriptor);
  }

  /**
   * Atomically and durably replaces a child's state with its part of the state of {@code parent},
   * whose next entry is the split at {@code index}. Nothing else runs on either state machine.
   */
  void copyState(StateMachine<?> parent, long index, byte[] descriptor);

  /**
   * Ends a batch of applied entries. Results and read barriers are released only after this call,
   * so an implementation may buffer its writes until then.
   */
  default void finishBatch() {}

  /** Returns the index of the last applied entry, or 0 for an empty state. */
  long getAppliedIndex();

  /** Returns the last applied or imported descriptor, or an empty array if there is none. */
  byte[] getDescriptor();

  /** Returns an applied index that survives a power failure. The log is truncated up to it. */
  long getDurableIndex();

  /**
   * Starts making the applied state durable. May return first: the host polls the durable index.
   */
  void requestFlush();

  /** Opens a view of the state at the applied index, which later commands do not change. */
  StateExport exportState();

  /**
   * Starts replacing the whole state with a peer's export taken at {@code index}. Nothing is
   * applied while the import is open. After a crash or an abort, the state is either the previous
   * one or empty (applied index 0, no descriptor), never partial. A new group starts with an import
   * of no chunks at index 0.
   */
  StateImport importState(long index, byte[] descriptor);

  /**
   * Like {@link #importState}, but it may continue an aborted import, from whichever peer.
   *
   * @param stateIntact whether the import may also keep parts of the current state
   */
  default StateImport resumeImport(long index, byte[] descriptor, boolean stateIntact) {
    return importState(index, descriptor);
  }

  /** Durably deletes the state. After a crash, the state is either the previous one or empty. */
  void deleteState();
}
