package io.pinlog.core.partition;

import com.google.protobuf.ByteString;
import io.pinlog.api.ClockLimits;
import io.pinlog.api.Outcomes;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.RefusalQuota;
import io.pinlog.api.v1.StoreOutcomeRequest;
import io.pinlog.core.history.HistoryTransaction;
import io.pinlog.core.history.KeyBuilder;
import io.pinlog.core.history.Table;
import java.util.Objects;

/**
 * Limits the rate at which an application stores refusals in one partition, and so their total. A
 * limit on the total would stay exhausted for seven days after a flood.
 */
final class RefusalQuotas {
  static final long BURST_BYTES = 64 << 20;
  static final long BYTES_PER_MILLISECOND = 4;

  private RefusalQuotas() {}

  /** Throws {@code OVERLOADED} unless the quota of {@code request} has {@code byteCount} left. */
  static void chargeBytes(
      HistoryTransaction transaction,
      String application,
      StoreOutcomeRequest request,
      int byteCount) {
    ByteString key =
        new KeyBuilder().addString(application).addInt(request.getRepair() ? 1 : 0).build();
    RefusalQuota quota =
        Objects.requireNonNullElse(
            transaction.getMessage(Table.REFUSAL_QUOTAS, key, RefusalQuota.parser()),
            RefusalQuota.getDefaultInstance());
    long timeMs = request.getOutcome().getTimeMs();
    // Reordered commands must not refill twice, and a clock that was far ahead must not stop it.
    long elapsedMs = timeMs - quota.getTimeMs();
    long refillMs =
        elapsedMs < -ClockLimits.MAX_STEP_SKEW_MS ? ClockLimits.MAX_STEP_SKEW_MS : elapsedMs;
    long usedBytes =
        Math.max(
                0,
                quota.getUsedBytes() - Math.clamp(refillMs, 0, BURST_BYTES) * BYTES_PER_MILLISECOND)
            + byteCount;
    if (usedBytes > BURST_BYTES) {
      throw new PinlogException(
          Failure.newBuilder()
              .setCode(ErrorCode.OVERLOADED)
              .setReason(Outcomes.TOO_MANY_REFUSALS)
              .setMessage(
                  "Stream %s: the request would be refused, but application %s has exceeded the partition's limit of %s bytes of refusals plus %s per second"
                      .formatted(
                          request.getStreamId(),
                          application,
                          BURST_BYTES,
                          BYTES_PER_MILLISECOND * 1000))
              .build());
    }
    transaction.putValue(
        Table.REFUSAL_QUOTAS,
        key,
        RefusalQuota.newBuilder()
            .setUsedBytes(usedBytes)
            .setTimeMs(refillMs < 0 ? quota.getTimeMs() : timeMs)
            .build()
            .toByteString());
  }
}
