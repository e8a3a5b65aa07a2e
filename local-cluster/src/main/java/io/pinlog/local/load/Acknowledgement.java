package io.pinlog.local.load;

import com.google.protobuf.ByteString;

/**
 * What the cluster answered to a write. {@code digestPrefix} is 0 for a record without a digest.
 */
public record Acknowledgement(long position, long epoch, long digestPrefix) {
  public Acknowledgement(long position, long epoch, ByteString digest) {
    this(position, epoch, digest.isEmpty() ? 0 : digest.asReadOnlyByteBuffer().getLong());
  }
}
