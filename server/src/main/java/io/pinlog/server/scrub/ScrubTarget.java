package io.pinlog.server.scrub;

import io.pinlog.api.v1.ScrubReport;
import java.io.IOException;

/** Files that a node verifies and repairs without a group's leader. */
public interface ScrubTarget {
  /**
   * Blocks, and adds its repairs and unrepaired problems to {@code report}. The thread is never
   * interrupted, because that would close the files that it shares.
   */
  void scrubFiles(ScrubThrottle throttle, ScrubReport.Builder report) throws IOException;
}
