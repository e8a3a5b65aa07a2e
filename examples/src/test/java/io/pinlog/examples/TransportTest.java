package io.pinlog.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.v1.OverlapRule;
import io.pinlog.api.v1.ReplyStatus;
import io.pinlog.api.v1.Schedule;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.engine.Release;
import io.pinlog.examples.freight.transport.ExpiringTransportLogic;
import io.pinlog.examples.freight.transport.LegEvent;
import io.pinlog.examples.freight.transport.LegHandlers;
import io.pinlog.examples.freight.transport.LegLogic;
import io.pinlog.examples.freight.transport.Transport;
import io.pinlog.examples.freight.transport.TransportEvent.QuoteAccepted;
import io.pinlog.examples.freight.transport.TransportEvent.QuoteRequested;
import io.pinlog.examples.freight.transport.TransportLogic;
import io.pinlog.testkit.WorkflowTester;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TransportTest {
  private static final String ID = "transport/42";

  @AutoClose
  private final WorkflowTester tester =
      WorkflowTester.fromClasses(
          TransportLogic.class,
          LegLogic.class,
          LegHandlers.Reservation.class,
          LegHandlers.Compensation.class);

  private final List<String> releasedReferences = new ArrayList<>();
  private StreamRecord acceptance;

  @BeforeEach
  void acceptQuote() {
    tester.stubEffect(
        "release-leg",
        LegHandlers.Release.class,
        request -> {
          releasedReferences.add(request.reference());
          return null;
        });
    StreamRecord request =
        tester.sendSignal(ID, new QuoteRequested("Acme", List.of("Oslo", "Kiel", "Basel")));
    assertThat(tester.getReply(ID, request, Transport.Quote.class).cents()).isEqualTo(90_000);
    acceptance = tester.sendSignal(ID, new QuoteAccepted());
    assertThat(tester.getReplyStatus(ID, acceptance)).isEqualTo(ReplyStatus.REPLY_PENDING);
  }

  @Test
  void transportIsDeliveredOnceEachLegHasArrived() {
    tester.runDueTasks();
    assertThat(getBooking().references()).containsOnlyKeys("leg/42-0", "leg/42-1");

    tester.sendSignal("leg/42-1", new LegEvent.Arrived());
    assertThat(tester.searchWorkflows("leg", "transportId = 'transport/42' AND hasArrived = false"))
        .containsExactly("leg/42-0");
    tester.runDueTasks();
    assertThat(tester.getStatus(ID)).isEqualTo(StreamStatus.STREAM_OPEN);
    tester.sendSignal("leg/42-0", new LegEvent.Arrived());
    tester.runDueTasks();
    assertThat(tester.getState(ID, Transport.class).phase).isEqualTo(Transport.Phase.DELIVERED);
  }

  @Test
  void cancelledTransportReleasesItsLegsEvenWithoutItsLogic() {
    tester.runDueTasks();
    tester.cancelWorkflow(ID, "Fraud");
    tester.runDueTasks();

    assertThat(releasedReferences)
        .containsExactlyInAnyOrderElementsOf(getBooking().references().values());
  }

  @Test
  void cancellationRequestEndsTheRetriesOfAReservation() {
    List<String> attempts = new ArrayList<>();
    tester.stubEffect(
        "reserve-leg",
        LegHandlers.Reserve.class,
        request -> {
          attempts.add(request.route());
          if (request.route().startsWith("Kiel")) {
            throw new IllegalStateException("The carrier is down");
          }
          return new LegEvent.Reserved("R1");
        });
    tester.runDueTasks();
    tester.requestCancellation(ID, "No longer needed");
    tester.runDueTasks();

    assertThat(attempts).hasSize(2);
    assertThat(releasedReferences).containsExactly("R1");
    assertThat(getBooking().isConfirmed()).isFalse();
    assertThat(tester.getState(ID, Transport.class).phase).isEqualTo(Transport.Phase.CANCELLED);
  }

  @Test
  void migrationGivesOpenQuotesAnExpiry() {
    tester.sendSignal("transport/43", new QuoteRequested("Acme", List.of("Oslo", "Kiel")));
    tester.advanceTime(Duration.ofDays(100));
    tester.deployRelease(Release.fromClasses(ExpiringTransportLogic.class));
    tester.migrateWorkflow(ID, 2);
    tester.migrateWorkflow("transport/43", 2);

    tester.advanceTime(Duration.ofDays(14).minusMillis(1));
    assertThat(tester.getStatus("transport/43")).isEqualTo(StreamStatus.STREAM_OPEN);
    tester.advanceTime(Duration.ofMillis(1));
    assertThat(tester.getState("transport/43", Transport.class).phase)
        .isEqualTo(Transport.Phase.CANCELLED);
    assertThat(tester.getState(ID, Transport.class).phase).isEqualTo(Transport.Phase.BOOKED);
  }

  @Test
  void scheduleRequestsAWeeklyQuoteAndWithdrawsThePreviousOne() {
    Schedule weekly =
        Schedule.newBuilder()
            .setStreamType("transport")
            .setName("weekly")
            .setCron("0 6 * * MON")
            .setTimeZone("Europe/Oslo")
            .setOverlap(OverlapRule.OVERLAP_REQUEST_CANCEL)
            .build();
    assertThatThrownBy(() -> tester.getSchedules().putSchedule(weekly, new QuoteAccepted()))
        .hasMessageContaining("expected a start signal in [QuoteRequested]");
    tester
        .getSchedules()
        .putSchedule(weekly, new QuoteRequested("Weekly", List.of("Oslo", "Kiel")));

    tester.advanceTime(Duration.ofDays(92));

    assertThat(tester.getSchedules().getSchedule("transport", "weekly").getStartedCount())
        .isEqualTo(13);
    assertThat(tester.searchWorkflows("transport", "customer = 'Weekly' AND phase = 'QUOTED'"))
        .containsExactly("transport/weekly-2030-04-01T04:00:00Z");
  }

  private Transport.Booking getBooking() {
    return tester.getReply(ID, acceptance, Transport.Booking.class);
  }
}
