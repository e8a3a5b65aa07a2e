package io.pinlog.api;

import io.pinlog.api.v1.AwaitRequest;
import io.pinlog.api.v1.AwaitResponse;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.ReplyStatus;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import org.jspecify.annotations.Nullable;

/**
 * Reads the replies in records. The reply to a signal is the first {@code SEND_REPLY} for it,
 * unless the workflow has closed or been reset in between.
 */
public final class Replies {
  private Replies() {}

  /** Returns the decision with which a step sends or defers the reply to its own signal. */
  public static @Nullable Decision findOwnDecision(StreamRecord record) {
    for (int index = 0; index < record.getDecisionsCount(); index++) {
      Decision decision = record.getDecisions(index);
      if (decision.getKind() == DecisionKind.DEFER_REPLY
          || (decision.getKind() == DecisionKind.SEND_REPLY && decision.getName().isEmpty())) {
        return decision;
      }
    }
    return null;
  }

  /** Returns the first reply in {@code record} to the earlier signal at {@code signalPosition}. */
  public static @Nullable Decision findDeferredReply(StreamRecord record, long signalPosition) {
    String name = Long.toString(signalPosition);
    return record.getDecisionsList().stream()
        .filter(
            decision ->
                decision.getKind() == DecisionKind.SEND_REPLY && decision.getName().equals(name))
        .findFirst()
        .orElse(null);
  }

  /** Returns the reply as far as the signal's own {@code record} decides it. */
  public static AwaitResponse describeOwnReply(StreamRecord record) {
    Decision decision = findOwnDecision(record);
    if (decision == null) {
      return AwaitResponse.getDefaultInstance();
    }
    return decision.getKind() == DecisionKind.SEND_REPLY
        ? describeEnd(decision)
        : AwaitResponse.newBuilder().setReplyStatus(ReplyStatus.REPLY_PENDING).build();
  }

  /** Describes a reply that {@code decision} has sent or, without one, that is abandoned. */
  public static AwaitResponse describeEnd(@Nullable Decision decision) {
    AwaitResponse.Builder response = AwaitResponse.newBuilder();
    return (decision == null
            ? response.setReplyStatus(ReplyStatus.REPLY_ABANDONED)
            : response.setReplyStatus(ReplyStatus.REPLY_SENT).setReply(decision.getPayload()))
        .build();
  }

  /** Returns {@code response}, with the reply of its step's {@code record} if there is one. */
  public static SignalResponse addOwnReply(SignalResponse response, StreamRecord record) {
    return findOwnDecision(record) == null
        ? response
        : addReply(response, describeOwnReply(record));
  }

  public static SignalResponse addReply(SignalResponse response, AwaitResponse reply) {
    SignalResponse.Builder result = response.toBuilder().setReplyStatus(reply.getReplyStatus());
    return (reply.hasReply() ? result.setReply(reply.getReply()) : result).build();
  }

  /** Returns whether {@code response} ends the wait of {@code request}. */
  public static boolean isDecided(AwaitRequest request, AwaitResponse response) {
    return request.hasSignalPosition()
        ? response.getReplyStatus() != ReplyStatus.REPLY_PENDING
        : response.getHead().getStatus() != StreamStatus.STREAM_OPEN;
  }

  /** Returns whether {@code record} closes or resets its workflow. */
  public static boolean abandonsReplies(StreamRecord record) {
    return record.getKind() == RecordKind.RESET
        || Tasks.deriveStatus(StreamStatus.STREAM_OPEN, record) != StreamStatus.STREAM_OPEN;
  }
}
