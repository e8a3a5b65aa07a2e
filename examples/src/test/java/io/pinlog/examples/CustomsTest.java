package io.pinlog.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.pinlog.api.v1.LeasedEffect;
import io.pinlog.examples.freight.transport.LegEvent;
import io.pinlog.examples.freight.transport.LegHandlers;
import io.pinlog.examples.freight.transport.LegLogic;
import io.pinlog.testkit.RemoteEffects;
import io.pinlog.testkit.WorkflowTester;
import java.time.Duration;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The remote effect of a leg, in virtual time. */
class CustomsTest {
  private static final String ID = "leg/42-0";

  @AutoClose
  private final WorkflowTester tester =
      WorkflowTester.fromClasses(LegLogic.class, LegHandlers.Customs.class);

  private final RemoteEffects broker = tester.getRemoteEffects("leg", "clear-customs");

  @BeforeEach
  void requestCustoms() {
    tester.stubEffect("reserve-leg", LegHandlers.Reserve.class, request -> null);
    tester.sendSignal(ID, new LegEvent.LegOrdered("transport/42", "Kiel", "Basel"));
    tester.sendSignal(ID, new LegEvent.CustomsRequested("watches"));
  }

  @Test
  void effectWaitsForAPollAndCompletesDaysLater() {
    tester.advanceTime(Duration.ofDays(30));
    LeasedEffect lease = broker.pollEffect().orElseThrow();
    assertThat(lease.getAttempt()).isEqualTo(1);
    assertThat(broker.getRequest(lease, LegHandlers.Declaration.class).goods())
        .isEqualTo("watches");
    assertThat(broker.sendHeartbeat(lease, Duration.ofDays(9)).getLeaseMs())
        .isEqualTo(Duration.ofDays(3).toMillis());

    tester.advanceTime(Duration.ofDays(2));
    assertThat(broker.pollEffect()).isEmpty();
    assertThatThrownBy(() -> broker.completeEffect(lease, new LegEvent.Arrived()))
        .hasMessageContaining("[CustomsCleared, CustomsFailed]");
    broker.completeEffect(lease, new LegEvent.CustomsCleared("MRN-7"));
    assertThat(getCustoms()).isEqualTo("cleared as MRN-7");
  }

  @Test
  void expiredLeaseIsFencedAndCountsAsAnAttempt() {
    LeasedEffect first = broker.pollEffect().orElseThrow();
    tester.advanceTime(Duration.ofMillis(30_999));
    assertThat(broker.pollEffect()).as("during the backoff").isEmpty();
    tester.advanceTime(Duration.ofMillis(1));
    LeasedEffect second = broker.pollEffect().orElseThrow();
    assertThat(second.getIdempotencyKey()).isEqualTo(first.getIdempotencyKey());
    assertThatThrownBy(() -> broker.completeEffect(first, null))
        .hasMessageContaining("attempt 2 has another");

    for (int attempt = 3; attempt <= 10; attempt++) {
      tester.advanceTime(Duration.ofHours(1));
      assertThat(broker.pollEffect().orElseThrow().getAttempt()).isEqualTo(attempt);
    }
    tester.advanceTime(Duration.ofHours(1));
    assertThat(getCustoms()).isEqualTo("failed: The lease expired: no heartbeat arrived in time");
  }

  @Test
  void cancellationRequestReachesTheLeaseAndEndsTheRetries() {
    LeasedEffect lease = broker.pollEffect().orElseThrow();
    tester.requestCancellation(ID, "No longer needed");
    assertThat(broker.sendHeartbeat(lease).getCancelRequested()).isTrue();
    assertThat(broker.failEffect(lease, "stopped")).isFalse();
    tester.runDueTasks();
    assertThat(getCustoms()).isEqualTo("failed: stopped");
  }

  @Test
  void cancellationRequestEndsAQueuedRetry() {
    assertThat(broker.failEffect(broker.pollEffect().orElseThrow(), "down")).isTrue();
    tester.advanceTime(Duration.ofHours(1));
    tester.requestCancellation(ID, "No longer needed");
    assertThat(broker.pollEffect()).isEmpty();
    assertThat(getCustoms()).endsWith("ended the retries after: down");
  }

  @Test
  void stubReplacesTheService() {
    tester.runDueTasks();
    tester.stubEffect(
        "clear-customs",
        LegHandlers.Declaration.class,
        request -> new LegEvent.CustomsCleared("stub"));
    tester.runDueTasks();
    assertThat(getCustoms()).isEqualTo("cleared as stub");
  }

  private String getCustoms() {
    return tester.getState(ID, LegLogic.Leg.class).customs();
  }
}
