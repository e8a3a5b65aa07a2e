package io.pinlog.examples.freight.transport;

import io.pinlog.examples.freight.transport.LegEvent.Arrived;
import io.pinlog.examples.freight.transport.LegEvent.LegOrdered;
import io.pinlog.examples.freight.transport.LegEvent.ReleaseRequested;
import io.pinlog.examples.freight.transport.LegEvent.ReservationFailed;
import io.pinlog.examples.freight.transport.LegEvent.Reserved;
import io.pinlog.sdk.CancellationHandler;
import io.pinlog.sdk.Context;
import io.pinlog.sdk.Logic;
import io.pinlog.sdk.Workflow;

/** Reserves one leg of a transport with a carrier, and releases it if it is asked to cancel. */
@Workflow(application = "freight", type = "leg", version = 1, startsOn = LegOrdered.class)
public final class LegLogic
    implements Logic<LegLogic.Leg, LegEvent>, CancellationHandler<LegEvent> {
  /** The state of a leg. Its reference is empty until the carrier has confirmed. */
  public record Leg(
      String transportId,
      String reference,
      boolean isCancelled,
      boolean hasArrived,
      String customs) {
    Leg withCustoms(String status) {
      return new Leg(transportId, reference, isCancelled, hasArrived, status);
    }
  }

  @Override
  public Leg createInitialState() {
    return new Leg("", "", false, false, "");
  }

  @Override
  public LegEvent createCancellationEvent(String reason) {
    return new ReleaseRequested();
  }

  @Override
  public Leg applyEvent(Leg leg, LegEvent event, Context context) {
    return switch (event) {
      case LegOrdered order -> {
        if (!leg.transportId().isEmpty()) {
          throw context.rejectSignal("The leg is already ordered");
        }
        String route = order.origin() + " -> " + order.destination();
        context.scheduleEffect("reserve-leg", new LegHandlers.Reserve(route), "reservation");
        yield new Leg(order.transportId(), "", false, false, "");
      }
      case Reserved(String reference) -> {
        context.sendSignal(
            leg.transportId(), new TransportEvent.LegReserved(context.getStreamId(), reference));
        yield releaseIfCancelled(
            new Leg(leg.transportId(), reference, leg.isCancelled(), false, leg.customs()),
            context);
      }
      case ReservationFailed _ -> context.completeWorkflow(leg);
      case ReleaseRequested _ ->
          releaseIfCancelled(
              new Leg(leg.transportId(), leg.reference(), true, false, leg.customs()), context);
      case LegEvent.CustomsRequested(String goods) -> {
        context.scheduleEffect("clear-customs", new LegHandlers.Declaration(goods));
        yield leg.withCustoms("pending");
      }
      case LegEvent.CustomsCleared(String reference) -> leg.withCustoms("cleared as " + reference);
      case LegEvent.CustomsFailed(String message) -> leg.withCustoms("failed: " + message);
      case Arrived _ -> {
        if (leg.reference().isEmpty()) {
          throw context.rejectSignal("The leg is not reserved yet");
        }
        yield context.completeWorkflow(
            new Leg(leg.transportId(), leg.reference(), false, true, leg.customs()));
      }
    };
  }

  /** A running reservation may still succeed, so a cancelled leg waits for its result. */
  private static Leg releaseIfCancelled(Leg leg, Context context) {
    if (!leg.isCancelled() || leg.reference().isEmpty()) {
      return leg;
    }
    context.scheduleEffect("release-leg", new LegHandlers.Release(leg.reference()), "release");
    return context.completeWorkflow(leg);
  }
}
