package io.pinlog.core.replica;

/** Stored data failed its checksum. The replica becomes recovering and repairs from its peers. */
public final class CorruptDataException extends RuntimeException {
  public CorruptDataException(String message) {
    super(message);
  }

  public CorruptDataException(String message, Throwable cause) {
    super(message, cause);
  }
}
