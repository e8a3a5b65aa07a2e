package io.pinlog.examples.freight.transport;

import io.pinlog.sdk.Internal;
import java.util.List;

/** The inputs of a transport. */
public sealed interface TransportEvent {
  /** Answered at once with a {@link Transport.Quote}. */
  record QuoteRequested(String customer, List<String> stops) implements TransportEvent {}

  /** Answered with a {@link Transport.Booking} once every leg is reserved, or one has failed. */
  record QuoteAccepted() implements TransportEvent {}

  record LegReserved(String legId, String reference) implements TransportEvent {}

  @Internal
  record LegEnded(String legId, boolean hasArrived) implements TransportEvent {}

  @Internal
  record CancellationRequested(String reason) implements TransportEvent {}
}
