package io.pinlog.engine.reset;

import io.pinlog.api.Deliveries;
import io.pinlog.api.StreamIds;
import io.pinlog.api.TaskKind;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.ResetTask;
import io.pinlog.api.v1.Task;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** A task that the restored state has decided, and its relation to the stored history. */
final class RestoredTask {
  private static final int MAX_DESCRIBED_DATA_BYTES = 200;

  final TaskKind kind;
  final Decision decision;

  /** The position of the restored step, and the index of the decision in it. */
  final DeliveryId decisionId;

  /** The same decision, while the stored history has it pending. */
  @Nullable Task stored;

  /** The latest value of {@link #stored}, also after its end. */
  @Nullable Task lastStored;

  /** The position of the last record that ended {@link #stored}, or -1. */
  long endPosition = -1;

  /** Why {@link #stored} is absent. */
  String absenceReason;

  /** The position of the first reapplied firing of a timer that was due after this one, or -1. */
  long overtakingPosition = -1;

  RestoredTask(TaskKind kind, Decision decision, long position, int decisionIndex) {
    this.kind = kind;
    this.decision = decision;
    decisionId = createDecisionId(position, decisionIndex);
    absenceReason = "is new: the stored step at position %d did not decide it".formatted(position);
  }

  static DeliveryId createDecisionId(long position, int decisionIndex) {
    return DeliveryId.newBuilder().setPosition(position).setDecisionIndex(decisionIndex).build();
  }

  /** Returns the selector that means the same in every workflow. */
  static String getName(TaskKind kind, Decision decision) {
    return kind.getIdPrefix()
        + switch (kind) {
          case TIMER, EFFECT -> decision.getName();
          case SIGNAL, CHILD, PARENT -> StreamIds.getType(decision.getName());
        };
  }

  String getName() {
    return getName(kind, decision);
  }

  boolean isOvertaken() {
    return overtakingPosition >= 0;
  }

  /** Describes this task for the operator, who may both run and skip it. */
  ResetTask.Builder describeTask(String reason) {
    var data = decision.getPayload().getData();
    String event =
        decision.getPayload().getType()
            + " "
            + data.substring(0, Math.min(data.size(), MAX_DESCRIBED_DATA_BYTES)).toStringUtf8();
    boolean isTimer = kind.getOrder() == TaskKind.Order.DUE_TIME;
    return ResetTask.newBuilder()
        .setId(isTimer ? getName() : kind.getIdPrefix() + Deliveries.formatId(decisionId))
        .setName(getName())
        .setCanRun(true)
        .setCanSkip(true)
        .setDescription(
            isTimer
                ? "%s, due %s, %s"
                    .formatted(event, Instant.ofEpochMilli(decision.getDueTimeMs()), reason)
                : "%s for %s %s".formatted(event, decision.getName(), reason));
  }
}
