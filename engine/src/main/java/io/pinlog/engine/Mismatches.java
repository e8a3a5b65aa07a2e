package io.pinlog.engine;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Decision;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecord;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;

/** Reports how a replayed step differs from the stored one. */
public final class Mismatches {
  private static final int MAX_SHOWN_DECISIONS = 5;

  private Mismatches() {}

  static void checkDecisions(StreamRecord record, List<Decision> replayed) {
    List<Decision> stored = record.getDecisionsList();
    if (stored.equals(replayed)) {
      return;
    }
    int index = 0;
    while (index < Math.min(stored.size(), replayed.size())
        && stored.get(index).equals(replayed.get(index))) {
      index++;
    }
    throw new PinlogException(
        ErrorCode.DIGEST_MISMATCH,
        "the decisions for %s differ from index %s: expected the stored %s, found %s"
            .formatted(
                record.getPayload().getType(),
                index,
                formatDecisions(stored, index),
                formatDecisions(replayed, index)));
  }

  /** Compares two executions of one input. A digest does not cover business keys. */
  public static boolean isSameStep(StreamRecord first, StreamRecord second) {
    return first.getDigest().equals(second.getDigest())
        && first.getDecisionsList().equals(second.getDecisionsList());
  }

  /** A stored input was once accepted, so refusing it now is the fault of the release. */
  static PinlogException convertReplayFailure(StreamRecord record, PinlogException error) {
    String message = error.getFailure().getMessage();
    return switch (error.getCode()) {
      case REJECTED ->
          new PinlogException(
              ErrorCode.DIGEST_MISMATCH,
              "expected the stored decisions %s for %s, found: %s"
                  .formatted(
                      formatDecisions(record.getDecisionsList(), 0),
                      record.getPayload().getType(),
                      message));
      case INVALID_ARGUMENT -> new PinlogException(ErrorCode.UNKNOWN_VERSION, message, error);
      case LIMIT_EXCEEDED -> new PinlogException(ErrorCode.LOGIC_FAILED, message, error);
      default -> error;
    };
  }

  /** Formats a bounded number of decisions, starting at {@code fromIndex}. */
  public static String formatDecisions(List<Decision> decisions, int fromIndex) {
    return decisions.stream()
        .skip(fromIndex)
        .limit(MAX_SHOWN_DECISIONS)
        .map(Mismatches::formatDecision)
        .collect(
            Collectors.joining(
                ", ", "[", decisions.size() - fromIndex > MAX_SHOWN_DECISIONS ? ", ...]" : "]"));
  }

  private static String formatDecision(Decision decision) {
    StringBuilder text = new StringBuilder(decision.getKind().name());
    if (!decision.getName().isEmpty()) {
      text.append(' ').append(decision.getName());
    }
    if (decision.getKind() == DecisionKind.START_TIMER) {
      text.append(" due ").append(Instant.ofEpochMilli(decision.getDueTimeMs()));
    }
    if (!decision.getBusinessKey().isEmpty()) {
      text.append(" with business key ").append(decision.getBusinessKey());
    }
    if (decision.hasPayload()) {
      Payload payload = decision.getPayload();
      text.append(
          " %s v%s %.1000s"
              .formatted(
                  payload.getType(), payload.getSchemaVersion(), payload.getData().toStringUtf8()));
    }
    return text.toString();
  }
}
