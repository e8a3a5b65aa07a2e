package io.pinlog.local.load;

import com.google.protobuf.ByteString;
import io.pinlog.api.Digests;
import io.pinlog.api.v1.StreamRecord;

/** Checks that each digest of one workflow follows from the previous one. */
public final class DigestChecker {
  private final String streamId;
  private final Violations violations;
  private ByteString digest = ByteString.EMPTY;

  public DigestChecker(String streamId, Violations violations) {
    this.streamId = streamId;
    this.violations = violations;
  }

  public void checkDigest(StreamRecord record) {
    if (!Digests.computeDigest(digest, record).equals(record.getDigest())) {
      violations.addViolation(
          Violations.Kind.DIGEST_MISMATCH,
          "Stream %s, position %d: the digest does not follow from the previous one"
              .formatted(streamId, record.getPosition()));
    }
    // The copy does not retain the buffer of the record's page.
    digest = ByteString.copyFrom(record.getDigest().asReadOnlyByteBuffer());
  }
}
