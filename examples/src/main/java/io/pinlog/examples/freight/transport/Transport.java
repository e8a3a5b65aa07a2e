package io.pinlog.examples.freight.transport;

import io.pinlog.sdk.ReplyId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The state of a transport. */
public final class Transport {
  /** The stages of a transport. */
  public enum Phase {
    QUOTED,
    BOOKING,
    BOOKED,
    DELIVERED,
    CANCELLING,
    CANCELLED
  }

  /** The reply to a request for a quote. */
  public record Quote(long cents) {}

  /** The reply to an accepted quote. Its references are the carriers', by leg. */
  public record Booking(boolean isConfirmed, Map<String, String> references) {}

  public Phase phase = Phase.QUOTED;
  public String customer = "";
  public List<String> stops = new ArrayList<>();
  public long cents;
  public Set<String> openLegIds = new TreeSet<>();
  public Map<String, String> references = new TreeMap<>();
  public Optional<ReplyId> bookingReply = Optional.empty();
}
