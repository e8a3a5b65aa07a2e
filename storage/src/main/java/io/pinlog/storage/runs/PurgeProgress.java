package io.pinlog.storage.runs;

/**
 * How far the purge of one store has come.
 *
 * @param remainingBytes the size of the runs that are still to be scanned or rewritten
 */
public record PurgeProgress(Phase phase, long remainingBytes) {
  public enum Phase {
    /** The store lacks entries that the purge covers, or awaits a repair. */
    CATCHING_UP,
    /** An export or an import is open, which may copy runs that have not been rewritten. */
    TRANSFERRING,
    REWRITING,
    /** The next rewrite cannot start, because the disk has no space for its output. */
    OUT_OF_SPACE,
    COMPLETE
  }
}
