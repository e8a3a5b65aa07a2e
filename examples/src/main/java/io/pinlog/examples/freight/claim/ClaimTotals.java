package io.pinlog.examples.freight.claim;

import io.pinlog.sdk.JsonValue;
import io.pinlog.sdk.Projection;
import io.pinlog.sdk.Projector;
import io.pinlog.sdk.RecordInfo;
import io.pinlog.sdk.Rows;
import io.pinlog.sdk.StateReset;
import java.util.Optional;

/**
 * The number of claims and the amount claimed, in one row per currency and status. A migration goes
 * to {@link #applyReset} by default.
 */
@Projection(type = "claim", name = "claim-totals")
public final class ClaimTotals implements Projector<ClaimStatusChanged, ClaimTotals.Total> {
  public record Total(long claimCount, long amountCents) {}

  @Override
  public void applyEvent(ClaimStatusChanged change, RecordInfo record, Rows<Total> rows) {
    if (change.from() != ClaimStatus.NEW) {
      rows.mergeRow(
          change.currency() + ":" + change.from().name(), new Total(-1, -change.amountCents()));
    }
    rows.mergeRow(change.currency() + ":" + change.to().name(), new Total(1, change.amountCents()));
  }

  @Override
  public void applyReset(StateReset reset, RecordInfo record, Rows<Total> rows) {
    addClaim(reset.previousState(), reset.wasCancelled(), -1, rows);
    addClaim(Optional.of(reset.state()), /* isCancelled= */ false, 1, rows);
  }

  @Override
  public void applyCancellation(
      String reason, Optional<JsonValue> state, RecordInfo record, Rows<Total> rows) {
    addClaim(state, /* isCancelled= */ false, -1, rows);
    addClaim(state, /* isCancelled= */ true, 1, rows);
  }

  /** A state that could not be replayed is counted in a row of its own, to show the gap. */
  private static void addClaim(
      Optional<JsonValue> state, boolean isCancelled, int claimCount, Rows<Total> rows) {
    if (state.isEmpty()) {
      rows.mergeRow(isCancelled ? "UNKNOWN:CANCELLED" : "UNKNOWN", new Total(claimCount, 0));
      return;
    }
    // The state of logic version 2 contains that of version 1.
    JsonValue claim = state.get().findField("claim").orElse(state.get());
    String status = isCancelled ? "CANCELLED" : claim.getField("status").asString();
    rows.mergeRow(
        claim.getField("currency").asString() + ":" + status,
        new Total(claimCount, claimCount * claim.getField("amountCents").asLong()));
  }

  @Override
  public Total mergeRows(Total left, Total right) {
    return new Total(
        left.claimCount() + right.claimCount(), left.amountCents() + right.amountCents());
  }
}
