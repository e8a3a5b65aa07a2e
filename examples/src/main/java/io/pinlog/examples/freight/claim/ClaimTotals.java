package io.pinlog.examples.freight.claim;

import io.pinlog.sdk.JsonValue;
import io.pinlog.sdk.Projection;
import io.pinlog.sdk.Projector;
import io.pinlog.sdk.RecordInfo;
import io.pinlog.sdk.Rows;
import io.pinlog.sdk.StateReset;

/** The number of claims and the amount claimed, in one row per currency and status. */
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
    reset
        .previousState()
        .ifPresent(
            previous -> {
              addClaim(previous, -1, rows);
              addClaim(reset.state(), 1, rows);
            });
  }

  private static void addClaim(JsonValue state, int claimCount, Rows<Total> rows) {
    // The state of logic version 2 contains that of version 1.
    JsonValue claim = state.findField("claim").orElse(state);
    rows.mergeRow(
        claim.getField("currency").asString() + ":" + claim.getField("status").asString(),
        new Total(claimCount, claimCount * claim.getField("amountCents").asLong()));
  }

  @Override
  public Total mergeRows(Total left, Total right) {
    return new Total(
        left.claimCount() + right.claimCount(), left.amountCents() + right.amountCents());
  }
}
