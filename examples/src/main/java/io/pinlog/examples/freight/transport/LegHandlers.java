package io.pinlog.examples.freight.transport;

import io.pinlog.examples.freight.PartnerApi;
import io.pinlog.examples.freight.transport.LegEvent.ReservationResult;
import io.pinlog.sdk.Effect;
import io.pinlog.sdk.EffectContext;
import io.pinlog.sdk.EffectHandler;
import io.pinlog.sdk.RemoteEffectHandler;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The effects of a leg. The local ones call the carrier whose URL is the secret {@code
 * CARRIER_URL}.
 */
public final class LegHandlers {
  /** The request of {@code reserve-leg}. */
  public record Reserve(String route) {}

  /** The request of {@code release-leg}. */
  public record Release(String reference) {}

  /** The request of {@code clear-customs}. */
  public record Declaration(String goods) {}

  private LegHandlers() {}

  private static String submitOrder(String order, EffectContext context)
      throws IOException, InterruptedException {
    try (PartnerApi carrier = new PartnerApi(context.findSecret("CARRIER_URL"))) {
      return carrier.submitOrder(context.getIdempotencyKey(), order);
    }
  }

  /** Reserves capacity. */
  @Effect(type = "leg", name = "reserve-leg")
  public static final class Reservation implements EffectHandler<Reserve, ReservationResult> {
    @Override
    public ReservationResult runEffect(Reserve request, EffectContext context)
        throws IOException, InterruptedException {
      return new LegEvent.Reserved(submitOrder("reserve " + request.route(), context));
    }

    @Override
    public ReservationResult createFailureEvent(Reserve request, String message) {
      return new LegEvent.ReservationFailed(message);
    }
  }

  /** Releases a reservation. */
  @Effect(type = "leg", name = "release-leg")
  public static final class Compensation implements EffectHandler<Release, Void> {
    @Override
    public @Nullable Void runEffect(Release request, EffectContext context)
        throws IOException, InterruptedException {
      submitOrder("release " + request.reference(), context);
      return null;
    }

    /** The leg has closed, so no logic would receive an event. */
    @Override
    public @Nullable Void createFailureEvent(Release request, String message) {
      return null;
    }
  }

  /** A broker's own service polls for declarations, and may take days to clear one. */
  @Effect(
      type = "leg",
      name = "clear-customs",
      timeoutMs = 3 * 86_400_000L,
      heartbeatTimeoutMs = 30_000,
      maxAttemptsPerSecond = 20)
  public static final class Customs
      implements RemoteEffectHandler<Declaration, LegEvent.CustomsResult> {
    @Override
    public LegEvent.CustomsResult createFailureEvent(Declaration request, String message) {
      return new LegEvent.CustomsFailed(message);
    }
  }
}
