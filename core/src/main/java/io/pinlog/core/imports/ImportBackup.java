package io.pinlog.core.imports;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.BucketPhase;
import io.pinlog.api.v1.BucketState;
import io.pinlog.core.history.StoredMessages;

/**
 * A restore ends every import: its source has discarded the changes since the backup, and may still
 * serve the original cluster.
 */
public final class ImportBackup {
  private ImportBackup() {}

  /** A settled attempt keeps the fence watchdog from connecting to the source. */
  public static ByteString endBucket(ByteString value) {
    BucketState state = StoredMessages.parseMessage(BucketState.parser(), value);
    boolean live =
        state.getPhase() == BucketPhase.BUCKET_LIVE
            || state.getPhase() == BucketPhase.BUCKET_COMPLETED;
    return state.toBuilder()
        .setPhase(live ? BucketPhase.BUCKET_COMPLETED : BucketPhase.BUCKET_ABANDONED)
        .setSettledAttempt(state.getAttempt())
        .build()
        .toByteString();
  }
}
