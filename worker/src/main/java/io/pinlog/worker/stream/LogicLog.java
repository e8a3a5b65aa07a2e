package io.pinlog.worker.stream;

import com.google.common.base.CharMatcher;
import io.pinlog.engine.LogMessage;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Writes the messages that workflow logic has logged in committed steps. */
final class LogicLog {
  private static final Logger LOG = LoggerFactory.getLogger("io.pinlog.workflow");

  private LogicLog() {}

  static void writeMessages(String streamId, List<LogMessage> messages) {
    for (LogMessage message : messages) {
      // A line break from a payload must not start another log entry.
      LOG.atLevel(message.warning() ? Level.WARN : Level.INFO)
          .log(
              "Stream {} at position {}: {}",
              streamId,
              message.position(),
              CharMatcher.javaIsoControl().replaceFrom(message.text(), ' '));
    }
  }
}
