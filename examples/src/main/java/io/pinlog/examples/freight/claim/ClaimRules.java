package io.pinlog.examples.freight.claim;

import io.pinlog.examples.freight.claim.ClaimUpdate.Approved;
import io.pinlog.examples.freight.claim.ClaimUpdate.Expired;
import io.pinlog.examples.freight.claim.ClaimUpdate.NoteAdded;
import io.pinlog.examples.freight.claim.ClaimUpdate.Paid;
import io.pinlog.examples.freight.claim.ClaimUpdate.PayFailed;
import io.pinlog.examples.freight.claim.ClaimUpdate.Rejected;
import io.pinlog.sdk.Context;
import java.time.Duration;
import java.util.Optional;

/** The transitions that both logic versions share. */
final class ClaimRules {
  static final String REVIEW_TIMER = "review";
  static final Duration REVIEW_PERIOD = Duration.ofDays(240);

  private ClaimRules() {}

  static Claim fileClaim(
      Claim claim, String shipmentId, String claimant, long amountCents, Context context) {
    if (claim.status != ClaimStatus.NEW) {
      throw context.rejectSignal("ALREADY_FILED");
    }
    if (amountCents <= 0) {
      throw context.rejectSignal("INVALID_AMOUNT");
    }
    claim.shipmentId = shipmentId;
    claim.claimant = claimant;
    claim.amountCents = amountCents;
    claim.filedAt = context.getTime();
    context.startTimer(REVIEW_TIMER, REVIEW_PERIOD, new Expired());
    return changeStatus(claim, ClaimStatus.OPEN, context);
  }

  static Claim applyUpdate(Claim claim, ClaimUpdate update, Context context) {
    return switch (update) {
      case NoteAdded note -> {
        claim.notes.put(context.createId().toString(), new Claim.Note(note.author(), note.body()));
        yield claim;
      }
      case Approved approved -> {
        // Version 1 has no business key. Adding one would change its stored decisions.
        context.scheduleEffect("payout", acceptApproval(claim, approved, context));
        yield changeStatus(claim, ClaimStatus.PAYING, context);
      }
      case Rejected _ -> {
        checkUndecided(claim, context);
        yield context.completeWorkflow(changeStatus(claim, ClaimStatus.REJECTED, context));
      }
      case Paid paid -> {
        claim.paymentReference = Optional.of(paid.reference());
        yield context.completeWorkflow(changeStatus(claim, ClaimStatus.PAID, context));
      }
      case PayFailed _ -> changeStatus(claim, ClaimStatus.MANUAL_REVIEW, context);
      case Expired _ -> context.completeWorkflow(changeStatus(claim, ClaimStatus.EXPIRED, context));
    };
  }

  /** A claim is paid once, so its key names the payout, also after a reset or a restore. */
  static Claim payClaim(Claim claim, Approved approved, Context context) {
    context.scheduleEffect("payout", acceptApproval(claim, approved, context), context.getKey());
    return changeStatus(claim, ClaimStatus.PAYING, context);
  }

  private static Pay acceptApproval(Claim claim, Approved approved, Context context) {
    checkApproval(claim, approved, context);
    context.cancelTimer(REVIEW_TIMER);
    return new Pay(claim.claimant, approved.amountCents(), claim.currency);
  }

  static void checkApproval(Claim claim, Approved approved, Context context) {
    checkUndecided(claim, context);
    if (approved.amountCents() <= 0 || approved.amountCents() > claim.amountCents) {
      throw context.rejectSignal("INVALID_AMOUNT");
    }
  }

  private static void checkUndecided(Claim claim, Context context) {
    if (claim.status == ClaimStatus.PAYING) {
      throw context.rejectSignal("NOT_OPEN");
    }
  }

  private static Claim changeStatus(Claim claim, ClaimStatus status, Context context) {
    context.emitEvent(
        new ClaimStatusChanged(claim.status, status, claim.amountCents, claim.currency));
    claim.status = status;
    return claim;
  }
}
