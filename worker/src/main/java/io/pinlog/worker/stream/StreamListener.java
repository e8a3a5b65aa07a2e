package io.pinlog.worker.stream;

import com.google.protobuf.ByteString;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.StreamRecord;
import java.util.List;

/** Observes the execution of streams. It must not block. */
public interface StreamListener {
  /** Called after {@code records} have committed, if they create tasks. Their positions are set. */
  void onRecordsCommitted(int groupId, String streamId, List<StreamRecord> records);

  /** Called after each commit of {@code records}. */
  void onAppend(String streamId, List<StreamRecord> records);

  /**
   * Called after tasks may have become due: a stream was unparked, or one with links has closed.
   */
  void onStreamResumed(int groupId);

  void onShadowMismatch(ShadowMismatch mismatch);

  /** {@code release} has thrown or exceeded a limit while it was kept ready for a rollback. */
  void onPreviousReleaseFailed(Deployment deployment, ByteString release);
}
