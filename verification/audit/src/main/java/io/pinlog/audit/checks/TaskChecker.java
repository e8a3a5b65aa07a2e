package io.pinlog.audit.checks;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.audit.record.AuditRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks timers, effects and signals between workflows. */
final class TaskChecker {
  private TaskChecker() {}

  static void checkRecord(AuditRecord record, Findings findings) {
    record.histories.forEach((streamId, history) -> checkPendingTasks(streamId, history, findings));
    checkEffects(record, findings);
    checkWorkflowSignals(record, findings);
  }

  /** Returns the position that scheduled each payment, by stream and payment ID. */
  static Map<RequestKey, Long> indexPayments(AuditRecord record) {
    Map<RequestKey, Long> positions = new HashMap<>();
    record.histories.forEach(
        (streamId, history) -> {
          for (StreamRecord stored : history) {
            for (Decision decision : stored.getDecisionsList()) {
              if (decision.getKind() == DecisionKind.SCHEDULE_EFFECT) {
                positions.put(
                    new RequestKey(streamId, readId(decision.getPayload())), stored.getPosition());
              }
            }
          }
        });
    return positions;
  }

  /** Derives the task IDs as docs/internals/formats/digest.md specifies. */
  private static void checkPendingTasks(
      String streamId, List<StreamRecord> history, Findings findings) {
    Map<String, Decision> pendingTasks = new HashMap<>();
    boolean hadTasks = false;
    for (StreamRecord stored : history) {
      boolean isTimer = stored.getKind() == RecordKind.TIMER_FIRED;
      if (isTimer
          || stored.getKind() == RecordKind.EFFECT_FINISHED
          || stored.getKind() == RecordKind.SIGNAL_SENT) {
        Decision task = pendingTasks.remove(stored.getTaskId());
        findings.expectTrue(
            Check.FINISHED_TASK_WAS_PENDING_AND_DUE,
            streamId,
            task != null
                && (!isTimer
                    || (task.getDueTimeMs() <= stored.getTimeMs()
                        && task.getPayload().equals(stored.getPayload()))),
            () -> stored + " finishes " + task);
      }
      for (int index = 0; index < stored.getDecisionsCount(); index++) {
        Decision decision = stored.getDecisions(index);
        String suffix = stored.getPosition() + ":" + index;
        switch (decision.getKind()) {
          case START_TIMER -> pendingTasks.put("timer:" + decision.getName(), decision);
          case CANCEL_TIMER -> pendingTasks.remove("timer:" + decision.getName());
          case SCHEDULE_EFFECT -> pendingTasks.put("effect:" + suffix, decision);
          case SEND_SIGNAL -> pendingTasks.put("signal:" + suffix, decision);
          default -> {}
        }
      }
      hadTasks |= !pendingTasks.isEmpty();
    }
    if (hadTasks) {
      findings.expectTrue(
          Check.EVERY_TASK_FINISHES, streamId, pendingTasks.isEmpty(), () -> pendingTasks);
    }
  }

  private static void checkEffects(AuditRecord record, Findings findings) {
    Map<RequestKey, Long> payments = indexPayments(record);
    Map<RequestKey, String> keysByPayment = new HashMap<>();
    Map<String, RequestKey> paymentsByKey = new HashMap<>();
    for (AuditRecord.EffectCall call : record.effectCalls) {
      RequestKey payment = new RequestKey(call.streamId(), call.paymentId());
      String key = call.idempotencyKey();
      findings.expectTrue(
          Check.EFFECT_WAS_COMMITTED, call.streamId(), payments.containsKey(payment), () -> call);
      findings.expectEqual(
          Check.IDEMPOTENCY_KEY_IS_STABLE_AND_UNIQUE,
          call.streamId(),
          call,
          List.of(
              paymentsByKey.computeIfAbsent(key, _ -> payment),
              keysByPayment.computeIfAbsent(payment, _ -> key)),
          List.of(payment, key));
    }
    payments.forEach(
        (payment, position) ->
            findings.expectTrue(
                Check.EFFECT_RUNS_AT_LEAST_ONCE,
                payment.streamId(),
                keysByPayment.containsKey(payment),
                () -> "the effect of position " + position + " never reached the sink"));
  }

  private static void checkWorkflowSignals(AuditRecord record, Findings findings) {
    ListMultimap<RequestKey, Long> receivedPositions = ArrayListMultimap.create();
    record.histories.forEach(
        (streamId, history) ->
            history.stream()
                .filter(stored -> stored.getPayload().getType().equals("Credit"))
                .forEach(
                    stored ->
                        receivedPositions.put(
                            new RequestKey(streamId, readId(stored.getPayload())),
                            stored.getPosition())));
    record.histories.forEach(
        (sender, history) -> {
          Map<String, Long> lastPositions = new HashMap<>();
          history.stream()
              .flatMap(stored -> stored.getDecisionsList().stream())
              .filter(decision -> decision.getKind() == DecisionKind.SEND_SIGNAL)
              .forEach(
                  signal -> {
                    String receiver = signal.getName();
                    List<Long> positions =
                        receivedPositions.removeAll(
                            new RequestKey(receiver, readId(signal.getPayload())));
                    long lastPosition = lastPositions.getOrDefault(receiver, -1L);
                    findings.expectTrue(
                        Check.WORKFLOW_SIGNALS_ARRIVE_ONCE_IN_ORDER,
                        sender,
                        positions.size() == 1 && positions.getFirst() > lastPosition,
                        () ->
                            "expected one position after %d, found %s, for %s"
                                .formatted(lastPosition, positions, signal));
                    positions.forEach(position -> lastPositions.put(receiver, position));
                  });
        });
    receivedPositions
        .asMap()
        .forEach(
            (credit, positions) ->
                findings.expectTrue(
                    Check.WORKFLOW_SIGNALS_ARRIVE_ONCE_IN_ORDER,
                    credit.streamId(),
                    false,
                    () -> "no stored step sent the signal at positions " + positions));
  }

  private static String readId(Payload payload) {
    return Json.parse(payload.getData()).path("id").asText();
  }
}
