package io.pinlog.audit.checks;

import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Json;
import io.pinlog.audit.record.OrderRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Predicts each order's timers from its first record and from the positions of its migrations,
 * whose stored decisions it does not use. A migration delays the deadline and cancels the reminder.
 */
final class MigrationTimerChecker {
  private static final String DEADLINE = "timer:deadline";

  private MigrationTimerChecker() {}

  static void checkRecord(OrderRecord orders, Findings findings) {
    orders.histories.forEach(
        (streamId, history) -> {
          if (history.getFirst().getPayload().getType().equals("Place")) {
            checkTimers(streamId, history, findings);
          }
        });
  }

  private static void checkTimers(String streamId, List<StreamRecord> history, Findings findings) {
    Map<String, Long> dueTimes = new HashMap<>();
    for (Decision decision : history.getFirst().getDecisionsList()) {
      if (decision.getKind() == DecisionKind.START_TIMER) {
        dueTimes.put("timer:" + decision.getName(), decision.getDueTimeMs());
      }
    }
    int version = history.getFirst().getPin().getLogicVersion();
    boolean isChanged = false;
    boolean isCorrect = true;
    for (StreamRecord stored : history) {
      if (stored.getKind() == RecordKind.MIGRATED) {
        isChanged |= !dueTimes.isEmpty();
        version = stored.getPin().getLogicVersion();
        dueTimes.remove("timer:reminder");
        dueTimes.computeIfPresent(DEADLINE, (_, dueMs) -> dueMs + OrderRecord.DEADLINE_SHIFT_MS);
      } else if (stored.getKind() == RecordKind.TIMER_FIRED) {
        Long dueMs = dueTimes.remove(stored.getTaskId());
        isCorrect &=
            dueMs != null
                && dueMs <= stored.getTimeMs()
                && (!stored.getTaskId().equals(DEADLINE)
                    || Json.parse(stored.getPayload().getData()).path("version").asInt()
                        == version);
      }
    }
    findings.expectTrue(
        isChanged ? Check.MIGRATED_TIMER_FIRES_AS_CHANGED : Check.FINISHED_TASK_WAS_PENDING_AND_DUE,
        streamId,
        isCorrect && dueTimes.isEmpty(),
        () -> "the timers %s are left after %s".formatted(dueTimes, history));
  }
}
