package io.pinlog.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.pinlog.api.v1.ResetWorkflowRequest;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.api.v1.StreamStatus;
import io.pinlog.engine.Release;
import io.pinlog.examples.freight.claim.Claim;
import io.pinlog.examples.freight.claim.ClaimEventV1.FiledV1;
import io.pinlog.examples.freight.claim.ClaimLogicV1;
import io.pinlog.examples.freight.claim.ClaimLogicV2;
import io.pinlog.examples.freight.claim.ClaimStatus;
import io.pinlog.examples.freight.claim.ClaimStatusChanged;
import io.pinlog.examples.freight.claim.ClaimTotals;
import io.pinlog.examples.freight.claim.ClaimTotals.Total;
import io.pinlog.examples.freight.claim.ClaimUpdate.Approved;
import io.pinlog.examples.freight.claim.ClaimUpdate.Paid;
import io.pinlog.examples.freight.claim.Pay;
import io.pinlog.examples.freight.claim.PayoutHandler;
import io.pinlog.examples.freight.shipment.CarrierBookingHandler;
import io.pinlog.examples.freight.shipment.Shipment;
import io.pinlog.examples.freight.shipment.ShipmentEventV1.ScannedV1;
import io.pinlog.examples.freight.shipment.ShipmentEventV2.Scanned;
import io.pinlog.examples.freight.shipment.ShipmentLogicV1;
import io.pinlog.examples.freight.shipment.ShipmentLogicV2;
import io.pinlog.examples.freight.shipment.ShipmentUpdate.Booked;
import io.pinlog.sdk.JsonValue;
import io.pinlog.sdk.NonRetryableException;
import io.pinlog.sdk.RowChange;
import io.pinlog.testkit.WorkflowTester;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class FreightTest {
  private static final Booked BOOKED = new Booked("Acme", "Rotterdam", "Basel", 90_000);

  @AutoClose
  private final WorkflowTester tester =
      WorkflowTester.fromClasses(
          ClaimLogicV1.class,
          ShipmentLogicV1.class,
          PayoutHandler.class,
          CarrierBookingHandler.class,
          ClaimTotals.class);

  @Test
  void lostShipmentFilesClaimThatExpiresAfterEightMonths() {
    tester.sendSignal("shipment/1", BOOKED);
    tester.advanceTime(Duration.ofDays(44));
    tester.sendSignal("shipment/1", new ScannedV1(List.of("Venlo")));
    tester.advanceTime(Duration.ofDays(44));
    assertThat(tester.getStatus("shipment/1")).isEqualTo(StreamStatus.STREAM_OPEN);

    tester.advanceTime(Duration.ofDays(240));
    assertThat(tester.getState("shipment/1", Shipment.class).status())
        .isEqualTo(Shipment.Status.LOST);
    assertThat(getClaim().status).isEqualTo(ClaimStatus.OPEN);

    tester.advanceTime(Duration.ofDays(1));
    assertThat(getClaim().status).isEqualTo(ClaimStatus.EXPIRED);
    assertThat(tester.getStatus("claim/1")).isEqualTo(StreamStatus.STREAM_COMPLETED);
  }

  @Test
  void approvedClaimIsPaidAndProjected() {
    tester.stubEffect("payout", Pay.class, pay -> new Paid("transfer-" + pay.amountCents()));
    tester.sendSignal("claim/1", new FiledV1("1", "Acme", 500));
    tester.sendSignal("claim/2", new FiledV1("2", "Acme", 70));
    assertThatThrownBy(() -> tester.sendSignal("claim/1", new Approved(501, "ann")))
        .hasMessageContaining("INVALID_AMOUNT");
    assertThatThrownBy(() -> tester.sendSignal("claim/1", new Paid("external")))
        .hasMessageContaining("@Internal");
    tester.sendSignal("claim/1", new Approved(400, "ann"));
    tester.runDueTasks();

    assertThat(getClaim().paymentReference).contains("transfer-400");
    assertThat(tester.getEmittedEvents("claim/1", ClaimStatusChanged.class))
        .extracting(ClaimStatusChanged::to)
        .containsExactly(ClaimStatus.OPEN, ClaimStatus.PAYING, ClaimStatus.PAID);
    assertThat(tester.readProjection("claim-totals", Total.class))
        .containsEntry("USD:OPEN", new Total(1, 70))
        .containsEntry("USD:PAID", new Total(1, 500));
  }

  @Test
  void throwingStubEndsWithTheFailureEventOfItsHandler() {
    tester.stubEffect(
        "payout",
        Pay.class,
        pay -> {
          throw new NonRetryableException("The account is closed");
        });
    tester.sendSignal("claim/1", new FiledV1("1", "Acme", 500));
    tester.sendSignal("claim/1", new Approved(500, "ann"));
    tester.runDueTasks();
    assertThat(getClaim().status).isEqualTo(ClaimStatus.MANUAL_REVIEW);
  }

  @Test
  void resetReopensAnExpiredClaimAndCorrectsTheTotals() {
    tester.sendSignal("claim/1", new FiledV1("1", "Acme", 500));
    tester.advanceTime(Duration.ofDays(240));

    tester.resetWorkflow("claim/1", 0, List.of(), List.of("timer:review"));
    tester.runDueTasks();

    assertThat(tester.getStatus("claim/1")).isEqualTo(StreamStatus.STREAM_OPEN);
    assertThat(tester.readProjection("claim-totals", Total.class))
        .containsEntry("USD:OPEN", new Total(1, 500))
        .containsEntry("USD:EXPIRED", new Total(0, 0));
  }

  @Test
  void totalsFollowACancellationAndTheResetThatReopensIt() {
    tester.sendSignal("claim/1", new FiledV1("1", "Acme", 500));
    tester.cancelWorkflow("claim/1", "duplicate");
    assertThat(tester.readProjection("claim-totals", Total.class))
        .isEqualTo(Map.of("USD:OPEN", new Total(0, 0), "USD:CANCELLED", new Total(1, 500)));

    tester.resetWorkflow("claim/1", 0, List.of("timer:review"), List.of());
    assertThat(tester.readProjection("claim-totals", Total.class))
        .isEqualTo(Map.of("USD:OPEN", new Total(1, 500), "USD:CANCELLED", new Total(0, 0)));
  }

  @Test
  void undoneMigrationDoesNotRepeatAPayoutUnderTheOldVersionsKey() {
    tester.sendSignal("claim/1", new FiledV1("1", "Acme", 500));
    tester.deployRelease(
        Release.fromClasses(ClaimLogicV2.class, PayoutHandler.class, ClaimTotals.class));
    tester.migrateWorkflow("claim/1", 2, List.of(), Map.of(".", "claim"));
    tester.sendSignal("claim/1", new Approved(500, "ann"));
    tester.runDueTasks();

    ResetWorkflowRequest request =
        ResetWorkflowRequest.newBuilder()
            .setStreamId("claim/1")
            .setRequestId("undo")
            .setUndoMigration(true)
            .build();

    assertThatThrownBy(() -> tester.resetWorkflow(request))
        .hasMessageContaining("--skip effect:2:1");
    StreamRecord reset = tester.resetWorkflow(request.toBuilder().addSkip("effect:payout").build());

    assertThat(reset.getPin().getLogicVersion()).isEqualTo(1);
    assertThat(reset.getDecisionsList()).isEmpty();
    assertThat(reset.getReset().getIrreversibleTaskIds(0)).isEqualTo("effect:2:1");
    assertThat(tester.readProjection("claim-totals", Total.class))
        .containsEntry("USD:PAYING", new Total(1, 500));
  }

  @Test
  void payoutKeepsItsKeyIfTheClaimIsApprovedAgainAfterAReset() {
    tester.deployRelease(Release.fromClasses(ClaimLogicV2.class, PayoutHandler.class));
    tester.sendSignal("claim/1", new FiledV1("1", "Acme", 500));
    tester.sendSignal("claim/1", new Approved(500, "ann"));
    tester.runDueTasks();
    Optional<String> reference = getClaim().paymentReference;

    tester.resetWorkflow("claim/1", 0, List.of("timer:review"), List.of());
    tester.sendSignal("claim/1", new Approved(500, "bob"));
    tester.runDueTasks();

    assertThat(getClaim().paymentReference).isPresent().isEqualTo(reference);
  }

  @Test
  void failingPayoutRetriesWithOneIdempotencyKeyAndThenNeedsReview() throws IOException {
    List<String> keys = Collections.synchronizedList(new ArrayList<>());
    HttpServer bank =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    bank.createContext(
        "/",
        exchange -> {
          keys.add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(503, -1);
          exchange.close();
        });
    bank.start();
    try {
      tester.setSecret("PAYOUT_URL", "http://127.0.0.1:" + bank.getAddress().getPort());
      tester.sendSignal("claim/1", new FiledV1("1", "Acme", 500));
      tester.sendSignal("claim/1", new Approved(500, "ann"));
      tester.advanceTime(Duration.ofSeconds(14));
      assertThat(getClaim().status).isEqualTo(ClaimStatus.PAYING);
      tester.advanceTime(Duration.ofSeconds(1));
    } finally {
      bank.stop(0);
    }
    assertThat(keys).hasSize(5).containsOnly(keys.getFirst());
    assertThat(getClaim().status).isEqualTo(ClaimStatus.MANUAL_REVIEW);
  }

  @Test
  void migratedClaimNeedsTwoApproversAndKeepsItsTimer() {
    for (String streamId : List.of("claim/1", "claim/2")) {
      tester.sendSignal(streamId, new FiledV1("1", "Acme", 5_000_000));
    }
    tester.deployRelease(Release.fromClasses(ClaimLogicV2.class, PayoutHandler.class));
    tester.migrateWorkflow("claim/1", 2, List.of(), Map.of(".", "claim"));
    tester.migrateWorkflow("claim/2", 2, List.of(), Map.of(".", "claim"));
    tester.sendSignal("claim/1", new Approved(5_000_000, "ann"));
    tester.sendSignal("claim/1", new Approved(5_000_000, "ann"));
    assertThat(getClaim().status).isEqualTo(ClaimStatus.OPEN);
    tester.sendSignal("claim/1", new Approved(5_000_000, "bob"));
    tester.advanceTime(Duration.ofDays(240));

    assertThat(getClaim().status).isEqualTo(ClaimStatus.PAID);
    assertThat(tester.getState("claim/2", Claim.class).status).isEqualTo(ClaimStatus.EXPIRED);
  }

  @Test
  void bothScanShapesReachBothShipmentVersions() {
    tester.sendSignal("shipment/old", BOOKED);
    tester.deployRelease(Release.fromClasses(ShipmentLogicV2.class));
    tester.sendSignal("shipment/new", BOOKED);
    for (String streamId : List.of("shipment/old", "shipment/new")) {
      tester.sendSignal(streamId, new ScannedV1(List.of("Venlo", "Mainz")));
      StreamRecord record = tester.sendSignal(streamId, new Scanned("Kehl", Optional.of(12)));

      assertThat(record.getPayload().getSchemaVersion()).isEqualTo(2);
      assertThat(record.hasDeliveredPayload()).isEqualTo(streamId.equals("shipment/old"));
      assertThat(tester.getState(streamId, Shipment.class))
          .isEqualTo(new Shipment(Shipment.Status.IN_TRANSIT, "Acme", 90_000, "Kehl", 3));
    }
  }

  @Test
  void importedRowsFoldWithoutDecisionsAndCompletionStartsTheTimer() {
    JsonValue item =
        JsonValue.of(
            Map.of(
                "id",
                JsonValue.of(7),
                "description",
                JsonValue.NULL,
                "amount_cents",
                JsonValue.of(30)));
    JsonValue note = JsonValue.of(Map.of("id", JsonValue.of(8), "body", JsonValue.of("wet")));
    JsonValue claim =
        JsonValue.of(
            Map.of(
                "status",
                JsonValue.of("OPEN"),
                "amount_cents",
                JsonValue.of(30),
                "filed_at_ms",
                JsonValue.of(0)));
    tester.importRows(
        "claim/1",
        new RowChange("claim_items", RowChange.Operation.INSERT, JsonValue.NULL, item),
        new RowChange("claim_notes", RowChange.Operation.INSERT, JsonValue.NULL, note),
        new RowChange("claims", RowChange.Operation.INSERT, JsonValue.NULL, claim),
        new RowChange("claim_notes", RowChange.Operation.DELETE, note, JsonValue.NULL));

    assertThat(tester.getHistory("claim/1"))
        .extracting(StreamRecord::getDecisionsCount)
        .containsExactly(0, 0, 0, 0, 2);
    assertThat(getClaim().items).isEqualTo(Map.of(7L, new Claim.Item("", 30)));
    assertThat(getClaim().notes).isEmpty();
    tester.advanceTime(Duration.ofDays(30));
    assertThat(getClaim().status).isEqualTo(ClaimStatus.EXPIRED);
  }

  private Claim getClaim() {
    return tester.getState("claim/1", Claim.class);
  }
}
