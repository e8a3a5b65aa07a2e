package io.pinlog.examples.freight.claim;

import io.pinlog.examples.freight.claim.ClaimEventV1.FiledV1;
import io.pinlog.sdk.Context;
import io.pinlog.sdk.ImportLogic;
import io.pinlog.sdk.RowChange;
import io.pinlog.sdk.Workflow;

/** A claim in US dollars, which one approval pays out and which expires after 240 days. */
@Workflow(application = "freight", type = "claim", version = 1, startsOn = FiledV1.class)
public final class ClaimLogicV1 implements ImportLogic<Claim, ClaimEventV1> {
  @Override
  public Claim createInitialState() {
    return new Claim();
  }

  @Override
  public Claim applyEvent(Claim claim, ClaimEventV1 event, Context context) {
    return switch (event) {
      case FiledV1 filed ->
          ClaimRules.fileClaim(
              claim, filed.shipmentId(), filed.claimant(), filed.amountCents(), context);
      case ClaimUpdate update -> ClaimRules.applyUpdate(claim, update, context);
    };
  }

  @Override
  public Claim applyRowChange(Claim claim, RowChange change) {
    return LegacyClaims.applyRowChange(claim, change);
  }

  @Override
  public Claim completeImport(Claim claim, Context context) {
    return LegacyClaims.completeImport(claim, context);
  }
}
