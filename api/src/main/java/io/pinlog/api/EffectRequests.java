package io.pinlog.api;

import com.google.protobuf.InvalidProtocolBufferException;
import io.pinlog.api.v1.CompleteEffectRequest;
import io.pinlog.api.v1.EffectGrant;
import io.pinlog.api.v1.EffectName;
import io.pinlog.api.v1.EffectRequest;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.HeartbeatEffectRequest;
import io.pinlog.api.v1.LeaseToken;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Task;
import java.util.Base64;
import java.util.List;

/** The limits, addresses, lease tokens and validation of {@link EffectRequest}. */
public final class EffectRequests {
  public static final String LEASE_LOST_REASON = "LEASE_LOST";
  public static final int MAX_POLL_COUNT = 100;

  /** How long a partition honors a grant, which bounds the error of a rate limit. */
  public static final long GRANT_TIMEOUT_MS = 2_000;

  private static final int MAX_PROGRESS_BYTES = 16 << 10;

  /** The usual size of a lease without its request. */
  private static final int LEASE_OVERHEAD_BYTES = 1024;

  private EffectRequests() {}

  /** Returns the size of the leases that {@code grants} allow. */
  public static long estimateLeaseBytes(List<EffectGrant> grants) {
    return grants.stream()
        .mapToLong(
            grant ->
                Math.max(0, Math.min(grant.getMaxBytes(), Protocol.MAX_MESSAGE_BYTES))
                    + (long) grant.getCount() * LEASE_OVERHEAD_BYTES)
        .sum();
  }

  public static EffectName createName(String streamType, String name) {
    return EffectName.newBuilder().setStreamType(streamType).setName(name).build();
  }

  public static EffectName getName(Task task) {
    return createName(StreamIds.getType(task.getStreamId()), task.getDecision().getName());
  }

  /** Returns {@code TYPE/NAME}. The leader of this stream ID's slot is the handler's matcher. */
  public static String formatName(EffectName effect) {
    return effect.getStreamType() + "/" + effect.getName();
  }

  /** Validates {@code request}, and addresses it. */
  public static Request createRequest(EffectRequest.Builder request) {
    EffectRequest effect = request.build();
    return Request.newBuilder().setSlot(validateRequest(effect)).setEffect(effect).build();
  }

  /** Returns the slot whose leader answers {@code request}. */
  public static int validateRequest(EffectRequest request) {
    EffectName effect = request.getEffect();
    FieldChecker checker = validateName(effect);
    String streamId =
        switch (request.getOperationCase()) {
          case OFFER, GET_STATUS, AWAIT_PERMITS -> formatName(effect);
          case AWAIT_GRANTS -> {
            checker.checkRange(
                "maxCount", request.getAwaitGrants().getMaxCount(), 1, MAX_POLL_COUNT);
            yield formatName(effect);
          }
          case LEASE -> {
            EffectGrant grant = request.getLease().getGrant();
            validateWorker(effect, request.getLease().getWorker());
            checker.checkRange("a grant's count", grant.getCount(), 1, MAX_POLL_COUNT);
            yield "";
          }
          case HEARTBEAT -> {
            HeartbeatEffectRequest heartbeat = request.getHeartbeat();
            checker.checkNotNegative("extendMs", heartbeat.getExtendMs());
            checker.checkLimit(
                "bytes in progress", heartbeat.getProgress().size(), MAX_PROGRESS_BYTES);
            yield parseToken(effect, heartbeat.getLeaseToken()).getStreamId();
          }
          case COMPLETE -> {
            CompleteEffectRequest completion = request.getComplete();
            if (completion.hasResult() == completion.getNoEvent()) {
              throw checker.createException(
                  "either a result event or noEvent", completion.hasResult() ? "both" : "neither");
            }
            checker.checkLimit(
                "bytes in one event",
                completion.getResult().getData().size(),
                Protocol.MAX_EVENT_BYTES);
            yield parseToken(effect, completion.getLeaseToken()).getStreamId();
          }
          case FAIL -> {
            checker.checkText("message", request.getFail().getMessage(), Protocol.MAX_EVENT_BYTES);
            checker.checkNotNegative("retryAfterMs", request.getFail().getRetryAfterMs());
            yield parseToken(effect, request.getFail().getLeaseToken()).getStreamId();
          }
          case RETURN_LEASE -> parseToken(effect, request.getReturnLease()).getStreamId();
          case OPERATION_NOT_SET -> throw checker.createException("a known operation", "none");
        };
    return request.hasLease()
        ? request.getLease().getGrant().getSlot()
        : Slots.computeSlot(streamId);
  }

  public static void validateWorker(EffectName effect, String worker) {
    validateName(effect)
        .checkLimit("characters in worker", worker.length(), Protocol.MAX_REQUEST_ID_LENGTH);
  }

  static FieldChecker validateName(EffectName effect) {
    StreamIds.validateName("stream type", effect.getStreamType());
    StreamIds.validateName("effect name", effect.getName());
    return new FieldChecker("Effect", formatName(effect));
  }

  /** Returns the token of the current lease of {@code task}. */
  public static String formatToken(Task task) {
    LeaseToken token =
        LeaseToken.newBuilder()
            .setStreamId(task.getStreamId())
            .setTaskId(task.getTaskId())
            .setPosition(task.getPosition())
            .setLeaseId(task.getRemote().getLease().getId())
            .build();
    return Base64.getUrlEncoder().withoutPadding().encodeToString(token.toByteArray());
  }

  /** Access is granted for the type of {@code effect}, so the token's stream must have it. */
  public static LeaseToken parseToken(EffectName effect, String text) {
    FieldChecker checker = new FieldChecker("Effect", formatName(effect));
    LeaseToken token;
    try {
      token = LeaseToken.parseFrom(Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException | InvalidProtocolBufferException e) {
      token = LeaseToken.getDefaultInstance();
    }
    if (token.getLeaseId() == 0 || TaskKind.findById(token.getTaskId()) != TaskKind.EFFECT) {
      throw checker.createException("the leaseToken of a poll", "\"" + text + "\"");
    }
    StreamIds.validateStreamId(token.getStreamId());
    if (!StreamIds.getType(token.getStreamId()).equals(effect.getStreamType())) {
      throw checker.createException("one of its leases", "one of " + token.getStreamId());
    }
    return token;
  }

  public static PinlogException createLeaseLostException(LeaseToken token, String found) {
    return new PinlogException(
        Failure.newBuilder()
            .setCode(ErrorCode.CONFLICT)
            .setReason(LEASE_LOST_REASON)
            .setMessage(
                "Stream %s: expected the current lease of %s, found that %s"
                    .formatted(token.getStreamId(), token.getTaskId(), found))
            .build());
  }

  public static PinlogException createEndedException(LeaseToken token) {
    return createLeaseLostException(token, "the effect has another outcome, or has been cancelled");
  }
}
