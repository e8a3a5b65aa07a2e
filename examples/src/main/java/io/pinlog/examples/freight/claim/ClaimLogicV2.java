package io.pinlog.examples.freight.claim;

import io.pinlog.examples.freight.claim.ClaimEventV1.FiledV1;
import io.pinlog.examples.freight.claim.ClaimEventV2.Filed;
import io.pinlog.examples.freight.claim.ClaimEventV2.Money;
import io.pinlog.examples.freight.claim.ClaimUpdate.Approved;
import io.pinlog.sdk.Context;
import io.pinlog.sdk.ImportLogic;
import io.pinlog.sdk.Migration;
import io.pinlog.sdk.RowChange;
import io.pinlog.sdk.Upcaster;
import io.pinlog.sdk.Workflow;
import java.util.Optional;

/** Adds currencies, and pays a large amount only once two approvers agree on it. */
@Workflow(application = "freight", type = "claim", version = 2, startsOn = Filed.class)
public final class ClaimLogicV2 implements ImportLogic<ClaimLogicV2.ReviewedClaim, ClaimEventV2> {
  private static final long SINGLE_APPROVAL_LIMIT_CENTS = 1_000_000;

  public record ReviewedClaim(Claim claim, Optional<Approved> firstApproval) {}

  record SecondApprovalRequested(long amountCents) {}

  @Override
  public ReviewedClaim createInitialState() {
    return wrapClaim(new Claim());
  }

  @Override
  public ReviewedClaim applyEvent(ReviewedClaim state, ClaimEventV2 event, Context context) {
    Claim claim = state.claim();
    return switch (event) {
      case Filed filed -> {
        claim.currency = filed.amount().currency();
        yield wrapClaim(
            ClaimRules.fileClaim(
                claim, filed.shipmentId(), filed.claimant(), filed.amount().cents(), context));
      }
      case Approved approved -> applyApproval(state, approved, context);
      case ClaimUpdate update ->
          new ReviewedClaim(ClaimRules.applyUpdate(claim, update, context), state.firstApproval());
    };
  }

  private static ReviewedClaim applyApproval(
      ReviewedClaim state, Approved approved, Context context) {
    boolean confirmsFirst =
        state
            .firstApproval()
            .filter(
                first ->
                    first.amountCents() == approved.amountCents()
                        && !first.approver().equals(approved.approver()))
            .isPresent();
    if (approved.amountCents() <= SINGLE_APPROVAL_LIMIT_CENTS || confirmsFirst) {
      return wrapClaim(ClaimRules.payClaim(state.claim(), approved, context));
    }
    ClaimRules.checkApproval(state.claim(), approved, context);
    context.emitEvent(new SecondApprovalRequested(approved.amountCents()));
    return new ReviewedClaim(state.claim(), Optional.of(approved));
  }

  @Override
  public Claim createView(ReviewedClaim state) {
    return state.claim();
  }

  @Override
  public ReviewedClaim applyRowChange(ReviewedClaim state, RowChange change) {
    return wrapClaim(LegacyClaims.applyRowChange(state.claim(), change));
  }

  @Override
  public ReviewedClaim completeImport(ReviewedClaim state, Context context) {
    return wrapClaim(LegacyClaims.completeImport(state.claim(), context));
  }

  @Migration(from = 1)
  static ReviewedClaim wrapClaim(Claim claim) {
    return new ReviewedClaim(claim, Optional.empty());
  }

  @Upcaster
  static Filed upcastFiled(FiledV1 filed) {
    return new Filed(filed.shipmentId(), filed.claimant(), new Money(filed.amountCents(), "USD"));
  }
}
