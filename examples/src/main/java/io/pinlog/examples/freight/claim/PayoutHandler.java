package io.pinlog.examples.freight.claim;

import io.pinlog.examples.freight.PartnerApi;
import io.pinlog.examples.freight.claim.ClaimUpdate.PayoutResult;
import io.pinlog.sdk.Effect;
import io.pinlog.sdk.EffectContext;
import io.pinlog.sdk.EffectHandler;
import io.pinlog.sdk.Secrets;
import java.io.IOException;
import java.util.Optional;

/** Pays a claimant through the bank whose URL is the secret {@code PAYOUT_URL}. */
@Effect(type = "claim", name = "payout", timeoutMs = 10_000, maxAttempts = 5, maxConcurrency = 32)
public final class PayoutHandler implements EffectHandler<Pay, PayoutResult> {
  private PartnerApi bank = new PartnerApi(Optional.empty());

  @Override
  public void open(Secrets secrets) {
    bank = new PartnerApi(secrets.findSecret("PAYOUT_URL"));
  }

  @Override
  public PayoutResult runEffect(Pay pay, EffectContext context)
      throws IOException, InterruptedException {
    String order = pay.amountCents() + " " + pay.currency() + " " + pay.claimant();
    return new ClaimUpdate.Paid(bank.submitOrder(context.getIdempotencyKey(), order));
  }

  @Override
  public PayoutResult createFailureEvent(Pay pay, String message) {
    return new ClaimUpdate.PayFailed(message);
  }

  @Override
  public void close() {
    bank.close();
  }
}
