package io.pinlog.worker.stream;

import io.pinlog.api.v1.StreamRecord;
import java.util.List;

/** Observes the execution of streams. It must not block. */
public interface StreamListener {
  /** Called after {@code records} have committed, if they create tasks. Their positions are set. */
  void onRecordsCommitted(int groupId, String streamId, List<StreamRecord> records);

  /** Called after a stream has been unparked, which makes its overdue tasks visible again. */
  void onStreamResumed(int groupId);

  void onShadowMismatch(ShadowMismatch mismatch);
}
