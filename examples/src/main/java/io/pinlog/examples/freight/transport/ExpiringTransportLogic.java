package io.pinlog.examples.freight.transport;

import io.pinlog.sdk.CancellationHandler;
import io.pinlog.sdk.ChildHandler;
import io.pinlog.sdk.ChildOutcome;
import io.pinlog.sdk.Context;
import io.pinlog.sdk.Logic;
import io.pinlog.sdk.Migration;
import io.pinlog.sdk.MigrationContext;
import io.pinlog.sdk.Workflow;
import java.time.Duration;

/** Lets quotes expire. Its migration also gives the quotes of version 1 an expiry. */
@Workflow(
    application = "freight",
    type = "transport",
    version = 2,
    startsOn = TransportEvent.QuoteRequested.class)
public final class ExpiringTransportLogic
    implements Logic<Transport, TransportEvent>,
        ChildHandler<TransportEvent>,
        CancellationHandler<TransportEvent> {
  private static final String QUOTE_TIMER = "quote";
  private static final Duration QUOTE_VALIDITY = Duration.ofDays(14);

  private final TransportLogic firstVersion = new TransportLogic();

  @Override
  public Transport createInitialState() {
    return firstVersion.createInitialState();
  }

  @Override
  public TransportEvent createChildEvent(ChildOutcome outcome) {
    return firstVersion.createChildEvent(outcome);
  }

  @Override
  public TransportEvent createCancellationEvent(String reason) {
    return firstVersion.createCancellationEvent(reason);
  }

  @Override
  public Transport applyEvent(Transport transport, TransportEvent event, Context context) {
    if (event instanceof TransportEvent.QuoteRequested) {
      context.startTimer(QUOTE_TIMER, QUOTE_VALIDITY, createExpiry());
    } else if (event instanceof TransportEvent.QuoteAccepted) {
      context.cancelTimer(QUOTE_TIMER);
    }
    return firstVersion.applyEvent(transport, event, context);
  }

  @Migration(from = 1)
  static Transport migrateState(Transport transport, MigrationContext context) {
    if (transport.phase == Transport.Phase.QUOTED) {
      context.startTimer(QUOTE_TIMER, QUOTE_VALIDITY, createExpiry());
    }
    return transport;
  }

  private static TransportEvent createExpiry() {
    return new TransportEvent.CancellationRequested("The quote has expired");
  }
}
