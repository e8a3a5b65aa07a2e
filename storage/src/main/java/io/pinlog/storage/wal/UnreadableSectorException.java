package io.pinlog.storage.wal;

import java.io.IOException;
import java.nio.channels.ClosedChannelException;

/** A read of an open file failed. That is corruption, which a peer or another copy can repair. */
public final class UnreadableSectorException extends IOException {
  private UnreadableSectorException(IOException cause) {
    super(cause.getMessage(), cause);
  }

  /** Returns what to throw for a failed read. A closed channel says nothing about the disk. */
  public static IOException classifyError(IOException readError) {
    return readError instanceof ClosedChannelException
        ? readError
        : new UnreadableSectorException(readError);
  }
}
