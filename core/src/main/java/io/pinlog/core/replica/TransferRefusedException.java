package io.pinlog.core.replica;

/** Ends an import for a reason that leaves the replica's state intact. The leader tries again. */
public final class TransferRefusedException extends RuntimeException {
  public TransferRefusedException(String message) {
    super(message);
  }

  public TransferRefusedException(String message, Throwable cause) {
    super(message, cause);
  }
}
