package io.pinlog.examples.freight.transport;

import io.pinlog.examples.freight.transport.Transport.Phase;
import io.pinlog.examples.freight.transport.TransportEvent.CancellationRequested;
import io.pinlog.examples.freight.transport.TransportEvent.LegEnded;
import io.pinlog.examples.freight.transport.TransportEvent.LegReserved;
import io.pinlog.examples.freight.transport.TransportEvent.QuoteAccepted;
import io.pinlog.examples.freight.transport.TransportEvent.QuoteRequested;
import io.pinlog.sdk.CancellationHandler;
import io.pinlog.sdk.ChildHandler;
import io.pinlog.sdk.ChildOutcome;
import io.pinlog.sdk.Context;
import io.pinlog.sdk.Logic;
import io.pinlog.sdk.ParentClosePolicy;
import io.pinlog.sdk.Workflow;
import java.util.Optional;

/** Closes once each of its legs has. If one leg fails, the others release their reservations. */
@Workflow(application = "freight", type = "transport", version = 1, startsOn = QuoteRequested.class)
public final class TransportLogic
    implements Logic<Transport, TransportEvent>,
        ChildHandler<TransportEvent>,
        CancellationHandler<TransportEvent> {
  private static final long CENTS_PER_LEG = 45_000;

  @Override
  public Transport createInitialState() {
    return new Transport();
  }

  @Override
  public TransportEvent createChildEvent(ChildOutcome outcome) {
    return new LegEnded(
        outcome.childId(),
        outcome.state().filter(leg -> leg.getField("hasArrived").asBoolean()).isPresent());
  }

  @Override
  public TransportEvent createCancellationEvent(String reason) {
    return new CancellationRequested(reason);
  }

  @Override
  public Transport applyEvent(Transport transport, TransportEvent event, Context context) {
    switch (event) {
      case QuoteRequested request -> sendQuote(transport, request, context);
      case QuoteAccepted _ -> startLegs(transport, context);
      case LegReserved leg -> {
        transport.references.put(leg.legId(), leg.reference());
        if (transport.phase == Phase.BOOKING
            && transport.references.size() == transport.stops.size() - 1) {
          transport.phase = Phase.BOOKED;
          answerBooking(transport, context);
        }
      }
      case LegEnded leg -> {
        transport.openLegIds.remove(leg.legId());
        if (!leg.hasArrived()) {
          cancelLegs(transport, leg.legId() + " has failed", context);
        }
      }
      case CancellationRequested request -> cancelLegs(transport, request.reason(), context);
    }
    if (transport.phase == Phase.QUOTED || !transport.openLegIds.isEmpty()) {
      return transport;
    }
    transport.phase = transport.phase == Phase.CANCELLING ? Phase.CANCELLED : Phase.DELIVERED;
    return context.completeWorkflow(transport);
  }

  private static void sendQuote(Transport transport, QuoteRequested request, Context context) {
    requireQuotedPhase(transport, context);
    if (request.stops().size() < 2) {
      throw context.rejectSignal("A transport needs at least two stops");
    }
    transport.customer = request.customer();
    transport.stops = request.stops();
    transport.cents = CENTS_PER_LEG * (request.stops().size() - 1);
    context.sendReply(new Transport.Quote(transport.cents));
  }

  private static void startLegs(Transport transport, Context context) {
    requireQuotedPhase(transport, context);
    for (int index = 0; index < transport.stops.size() - 1; index++) {
      String legId = "leg/" + context.getKey() + "-" + index;
      context.startChild(
          legId,
          new LegEvent.LegOrdered(
              context.getStreamId(), transport.stops.get(index), transport.stops.get(index + 1)),
          ParentClosePolicy.REQUEST_CANCEL);
      transport.openLegIds.add(legId);
    }
    transport.phase = Phase.BOOKING;
    transport.bookingReply = Optional.of(context.deferReply());
  }

  private static void cancelLegs(Transport transport, String reason, Context context) {
    if (transport.phase != Phase.CANCELLING) {
      transport.phase = Phase.CANCELLING;
      transport.openLegIds.forEach(legId -> context.requestCancellation(legId, reason));
      answerBooking(transport, context);
    }
  }

  private static void answerBooking(Transport transport, Context context) {
    var booking = new Transport.Booking(transport.phase == Phase.BOOKED, transport.references);
    transport.bookingReply.ifPresent(id -> context.sendReply(id, booking));
    transport.bookingReply = Optional.empty();
  }

  private static void requireQuotedPhase(Transport transport, Context context) {
    if (transport.phase != Phase.QUOTED) {
      throw context.rejectSignal("The transport is already " + transport.phase);
    }
  }
}
