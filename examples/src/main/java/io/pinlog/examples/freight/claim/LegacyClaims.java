package io.pinlog.examples.freight.claim;

import io.pinlog.sdk.Context;
import io.pinlog.sdk.JsonValue;
import io.pinlog.sdk.RowChange;
import java.time.Duration;
import java.time.Instant;

/** Maps the legacy tables claims, claim_items and claim_notes to a claim. */
final class LegacyClaims {
  /** An imported claim does not expire sooner than this after the cutover. */
  private static final Duration MIN_REVIEW_PERIOD = Duration.ofDays(30);

  private LegacyClaims() {}

  static Claim applyRowChange(Claim claim, RowChange change) {
    JsonValue before = change.before();
    JsonValue after = change.after();
    switch (change.table()) {
      case "claims" -> applyClaimRow(claim, after);
      case "claim_items" -> {
        if (!before.isNull()) {
          claim.items.remove(getId(before));
        }
        if (!after.isNull()) {
          claim.items.put(
              getId(after),
              new Claim.Item(getText(after, "description"), getNumber(after, "amount_cents")));
        }
      }
      case "claim_notes" -> {
        if (!before.isNull()) {
          claim.notes.remove(Long.toString(getId(before)));
        }
        if (!after.isNull()) {
          claim.notes.put(
              Long.toString(getId(after)),
              new Claim.Note(getText(after, "author"), getText(after, "body")));
        }
      }
      default -> throw new IllegalArgumentException("Unknown legacy table " + change.table());
    }
    return claim;
  }

  private static void applyClaimRow(Claim claim, JsonValue row) {
    if (row.isNull()) {
      claim.status = ClaimStatus.DELETED;
      return;
    }
    claim.status = ClaimStatus.valueOf(getText(row, "status"));
    claim.shipmentId = getText(row, "shipment_id");
    claim.claimant = getText(row, "claimant");
    claim.amountCents = getNumber(row, "amount_cents");
    claim.filedAt = Instant.ofEpochMilli(getNumber(row, "filed_at_ms"));
    claim.legacyRevision = row.findField("revision").map(JsonValue::asLong);
  }

  static Claim completeImport(Claim claim, Context context) {
    if (claim.status == ClaimStatus.NEW) {
      // Only child rows were imported: the claim itself was deleted before the copy.
      claim.status = ClaimStatus.DELETED;
    }
    context.emitEvent(
        new ClaimStatusChanged(ClaimStatus.NEW, claim.status, claim.amountCents, claim.currency));
    if (claim.status != ClaimStatus.OPEN && claim.status != ClaimStatus.APPROVED) {
      return context.completeWorkflow(claim);
    }
    Instant regular = claim.filedAt.plus(ClaimRules.REVIEW_PERIOD);
    Instant earliest = context.getTime().plus(MIN_REVIEW_PERIOD);
    context.startTimer(
        ClaimRules.REVIEW_TIMER,
        regular.isAfter(earliest) ? regular : earliest,
        new ClaimUpdate.Expired());
    return claim;
  }

  private static long getId(JsonValue row) {
    return getNumber(row, "id");
  }

  private static long getNumber(JsonValue row, String column) {
    return row.getField(column).asLong();
  }

  private static String getText(JsonValue row, String column) {
    return row.findField(column).map(JsonValue::asString).orElse("");
  }
}
