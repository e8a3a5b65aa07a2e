package io.pinlog.server.dispatch;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.pinlog.api.Edits;
import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.Protocol;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.WorkflowRequest;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Keeps an attempt at a workflow request from executing after a later attempt was refused. Only
 * feature level 3 needs it, where a partition stores no refusal and a new call with the same
 * request ID is a new decision. It uses the fields and reasons of release 0.3.0. Thread-safe.
 *
 * <p>An attempt is admitted only if no other is pending, its call began after this node's last
 * refusal of the request, and it was sent after this node's election.
 */
final class RefusalFence {
  /** The echoed time of a sender that has none, such as this process. */
  static final long NO_ECHOED_TIME = Long.MAX_VALUE;

  static final int MAX_REFUSAL_COUNT = 65_536;

  private record Leadership(long term, long startNanos) {}

  private final LongSupplier monotonicClockNanos;
  private final Map<Integer, Leadership> leadershipsByGroupId = new HashMap<>();
  private final Set<HashCode> pendingKeys = new HashSet<>();
  private final SequencedMap<HashCode, Long> refusalNanosByKey = new LinkedHashMap<>();
  private long lastEvictedNanos = Long.MIN_VALUE;

  RefusalFence(LongSupplier monotonicClockNanos) {
    this.monotonicClockNanos = monotonicClockNanos;
  }

  /** The partition stores the refusal of a delivery at every level. */
  static boolean needsFence(Request request) {
    WorkflowRequest workflow = request.getWorkflow();
    return request.hasWorkflow() && !workflow.hasGet() && !workflow.getSignal().hasDeliveryId();
  }

  /**
   * Returns the replacement of {@code callback}, which must be called once. Throws a retryable
   * failure if the attempt may be older than a refusal.
   *
   * @param echoedNanos a time of this node that precedes the sending of the attempt
   */
  synchronized Consumer<Response> admitAttempt(
      Request request, long echoedNanos, int groupId, long term, Consumer<Response> callback) {
    HashCode key = computeKey(request.getWorkflow());
    long nowNanos = monotonicClockNanos.getAsLong();
    Leadership leadership =
        leadershipsByGroupId.merge(
            groupId,
            new Leadership(term, nowNanos),
            (known, current) -> known.term() == term ? known : current);
    long refusalNanos = refusalNanosByKey.getOrDefault(key, Long.MIN_VALUE);
    long ageMs = Math.max(0, (long) request.getAgeMs() + request.getMaxDelayMs());

    if (refusalNanos > nowNanos - TimeUnit.MILLISECONDS.toNanos(ageMs)) {
      // The sender still waits, but its own caller may have given up and retried elsewhere.
      throw createFailure(
          ErrorCode.UNAVAILABLE,
          Protocol.ATTEMPT_SUPERSEDED_REASON,
          "The attempt may be older than a refusal of the same request; send it again");
    } else if (echoedNanos
        <= Math.max(leadership.startNanos(), Math.max(refusalNanos, lastEvictedNanos))) {
      throw createFailure(
          ErrorCode.NOT_LEADER,
          Protocol.ATTEMPT_OUTDATED_REASON,
          "Expected a later echoed_time_nanos; send the request again");
    } else if (!pendingKeys.add(key)) {
      throw new PinlogException(
          ErrorCode.UNAVAILABLE, "Another attempt at the same request is pending; send it again");
    }
    return response -> {
      endAttempt(key, response);
      callback.accept(response);
    };
  }

  private synchronized void endAttempt(HashCode key, Response response) {
    pendingKeys.remove(key);
    if (response.hasFailure()
        && !Failures.isRetryable(response.getFailure().getCode())
        && !Edits.isOutdated(response.getFailure())) {
      refusalNanosByKey.putLast(key, monotonicClockNanos.getAsLong());
      if (refusalNanosByKey.size() > MAX_REFUSAL_COUNT) {
        lastEvictedNanos = refusalNanosByKey.pollFirstEntry().getValue();
      }
    }
  }

  /** Keys have a constant size, and keep no ID of a stream that may be erased. */
  private static HashCode computeKey(WorkflowRequest request) {
    SignalRequest signal = request.getSignal();
    return request.hasSignal()
        ? Hashing.murmur3_128()
            .hashUnencodedChars(signal.getStreamId() + "\0" + signal.getRequestId())
        : Hashing.murmur3_128().hashBytes(request.toByteArray());
  }

  private static PinlogException createFailure(ErrorCode code, String reason, String message) {
    return PinlogException.fromRemoteFailure(
        Failures.createFailure(code, message).toBuilder().setReason(reason).build());
  }
}
