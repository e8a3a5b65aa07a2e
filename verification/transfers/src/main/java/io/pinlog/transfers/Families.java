package io.pinlog.transfers;

import com.fasterxml.jackson.databind.JsonNode;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.ReplyStatus;
import io.pinlog.api.v1.StreamRecord;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Checks the drained histories of parents and children. It reads only their records. */
record Families(Map<String, List<StreamRecord>> histories, TransferEnvironment environment) {
  /** Returns whether a policy must close the workflow, because no reset has interfered. */
  static boolean isClosedByItsParent(
      List<StreamRecord> history, Function<String, List<StreamRecord>> historyReader) {
    StreamRecord first = history.getFirst();
    return first.hasDeliveryId()
        && !hasReset(history)
        && !hasReset(historyReader.apply(first.getDeliveryId().getSenderId()));
  }

  void checkReply(String streamId, long position, ReplyStatus status, Payload reply) {
    List<StreamRecord> history = histories.getOrDefault(streamId, List.of());
    List<?> expected = List.of(ReplyStatus.REPLY_PENDING, Payload.getDefaultInstance());
    for (StreamRecord record : history.subList((int) position, history.size())) {
      String name = record.getPosition() == position ? "" : String.valueOf(position);
      List<Decision> replies = listDecisions(record, DecisionKind.SEND_REPLY, name);
      if (!replies.isEmpty()) {
        expected = List.of(ReplyStatus.REPLY_SENT, replies.getFirst().getPayload());
        environment.countPath(
            name.isEmpty() ? TransferPath.REPLY_SENT : TransferPath.REPLY_DEFERRED);
        break;
      } else if (record.hasReset() || closesWorkflow(record)) {
        expected = List.of(ReplyStatus.REPLY_ABANDONED, Payload.getDefaultInstance());
        environment.countPath(TransferPath.REPLY_ABANDONED);
        break;
      }
    }
    environment.checkEqual(
        TransferInvariant.REPLY_IS_FINAL,
        streamId + " at position " + position,
        expected,
        List.of(status, reply));
  }

  void checkChildren() {
    histories.forEach(
        (streamId, history) -> {
          StreamRecord first = history.getFirst();
          for (Decision decision : first.getDecisionsList()) {
            if (decision.getKind() == DecisionKind.START_CHILD) {
              checkChild(streamId, history, decision.getName());
            }
          }
          for (StreamRecord record : history) {
            if (record.hasDeliveryId() && record.getKind() != RecordKind.CHILD_FINISHED) {
              checkEqual(
                  streamId + ", the sender at position " + record.getPosition(),
                  first.getDeliveryId().getSenderId(),
                  record.getDeliveryId().getSenderId());
              if (record.getPosition() > 0) {
                environment.countPath(
                    record.getKind() == RecordKind.CANCELLED
                        ? TransferPath.CHILD_TERMINATED
                        : TransferPath.CHILD_ASKED_TO_CANCEL);
              }
            }
          }
        });
  }

  private void checkChild(String parentId, List<StreamRecord> parent, String childId) {
    List<StreamRecord> child = histories.getOrDefault(childId, List.of());
    boolean hasStarted = !child.isEmpty() && child.getFirst().hasDeliveryId();
    List<StreamRecord> outcomes =
        parent.stream()
            .filter(record -> record.getKind() == RecordKind.CHILD_FINISHED)
            .filter(record -> findChildId(parent, record).equals(childId))
            .toList();
    checkEqual(childId + ", the number of outcomes", 1, outcomes.size());
    for (StreamRecord outcome : outcomes) {
      List<StreamRecord> earlier = parent.subList(0, (int) outcome.getPosition());
      // After a close and a reset, the link may have ended.
      if (earlier.stream().noneMatch(Families::closesWorkflow)) {
        checkEqual(parentId + ", whether the outcome has an event", true, outcome.hasPayload());
      }
      if (outcome.hasPayload()) {
        JsonNode event = Entry.parseJson(outcome.getPayload().getData());
        checkEqual(
            childId + ", its outcome",
            hasStarted
                ? List.of(childId, findFirstStatus(child), child.getFirst().getTimeMs())
                : List.of(childId, "START_FAILED", -1L),
            List.of(
                event.required("childId").asText(),
                event.required("status").asText(),
                event.required("token").asLong()));
        environment.countPath(hasStarted ? TransferPath.CHILD_JOINED : TransferPath.CHILD_REFUSED);
      }
    }
  }

  /** The task of a refused start is that of a decision at position 0. */
  private static String findChildId(List<StreamRecord> parent, StreamRecord outcome) {
    return outcome.hasDeliveryId()
        ? outcome.getDeliveryId().getSenderId()
        : parent
            .getFirst()
            .getDecisions(Integer.parseInt(outcome.getTaskId().substring("signal:0:".length())))
            .getName();
  }

  /** Returns the status with which the child's link to its parent has ended. */
  private static String findFirstStatus(List<StreamRecord> child) {
    String status = "OPEN";
    for (StreamRecord record : child) {
      if (record.getTaskId().startsWith("parent:")) {
        break;
      } else if (closesWorkflow(record)) {
        status = record.getKind() == RecordKind.CANCELLED ? "CANCELLED" : "COMPLETED";
      } else if (record.hasReset()) {
        status = "OPEN";
      }
    }
    return status;
  }

  private void checkEqual(String subject, Object expected, Object found) {
    environment.checkEqual(TransferInvariant.CHILD_ENDS_ONCE, subject, expected, found);
  }

  private static boolean hasReset(List<StreamRecord> history) {
    return history.stream().anyMatch(StreamRecord::hasReset);
  }

  private static boolean closesWorkflow(StreamRecord record) {
    return record.getKind() == RecordKind.CANCELLED
        || !listDecisions(record, DecisionKind.COMPLETE_WORKFLOW, "").isEmpty();
  }

  private static List<Decision> listDecisions(StreamRecord record, DecisionKind kind, String name) {
    return record.getDecisionsList().stream()
        .filter(decision -> decision.getKind() == kind && decision.getName().equals(name))
        .toList();
  }
}
