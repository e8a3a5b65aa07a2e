package io.pinlog.audit.checks;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.pinlog.api.v1.DecisionKind;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.audit.record.Check;
import io.pinlog.audit.record.Json;
import io.pinlog.audit.record.Operation;
import io.pinlog.audit.record.OrderRecord;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks the remote effect of each order, and the reply that reports its outcome. */
final class LeaseChecker {
  /** The nodes' clocks decide an expiry, and the audit's clock measures it. */
  private static final long CLOCK_TOLERANCE_MS = 100;

  private record Lease(
      String streamId, String token, String key, int attempt, long startNanos, long endNanos) {}

  private final OrderRecord orders;
  private final Findings findings;
  private final ListMultimap<String, Operation<JsonNode, JsonNode>> requestsByToken;

  private LeaseChecker(OrderRecord orders, Findings findings) {
    this.orders = orders;
    this.findings = findings;
    requestsByToken =
        Multimaps.index(orders.leaseRequests, call -> call.request().path("leaseToken").asText());
  }

  static void checkRecord(OrderRecord orders, Findings findings) {
    LeaseChecker checker = new LeaseChecker(orders, findings);
    checker.checkLeases();
    orders.leaseRequests.stream()
        .filter(call -> call.request().has("data") && !call.isRetryable())
        .forEach(checker::checkCompletion);
    orders.histories.forEach(checker::checkOutcome);
    orders.placements.stream().filter(Operation::isSuccessful).forEach(checker::checkReply);
  }

  private void checkLeases() {
    ListMultimap<String, Lease> leasesByStream = ArrayListMultimap.create();
    Map<String, String> streamsByKey = new HashMap<>();
    for (var poll : orders.effectPolls.stream().filter(Operation::isSuccessful).toList()) {
      for (JsonNode effect : poll.getResponse().required("effects")) {
        Lease lease =
            new Lease(
                effect.required("streamId").asText(),
                effect.required("leaseToken").asText(),
                effect.required("idempotencyKey").asText(),
                effect.required("attempt").asInt(),
                poll.startNanos(),
                poll.endNanos());
        String streamId = lease.streamId();
        leasesByStream.put(streamId, lease);
        findings.expectTrue(Check.EFFECT_WAS_COMMITTED, streamId, hasEffect(streamId), () -> lease);
        findings.expectEqual(
            Check.IDEMPOTENCY_KEY_IS_STABLE_AND_UNIQUE,
            streamId,
            lease,
            List.of(
                streamsByKey.computeIfAbsent(lease.key(), _ -> streamId),
                leasesByStream.get(streamId).getFirst().key()),
            List.of(streamId, lease.key()));
      }
    }
    for (List<Lease> leases : Multimaps.asMap(leasesByStream).values()) {
      leases.sort(Comparator.comparingInt(Lease::attempt));
      for (int index = 1; index < leases.size(); index++) {
        checkSuccession(leases.get(index - 1), leases.get(index));
      }
    }
  }

  /** {@code earlier} has failed or expired before {@code later}, and then accepts nothing new. */
  private void checkSuccession(Lease earlier, Lease later) {
    var requests = requestsByToken.get(earlier.token());
    boolean mayHaveFailed =
        requests.stream()
            .anyMatch(
                call -> call.request().has("message") && call.startNanos() < later.endNanos());
    long renewalNanos = earlier.startNanos();
    boolean isFenced = true;
    for (var call : requests.stream().filter(Operation::isSuccessful).toList()) {
      if (call.request().has("message")) {
        isFenced &= mayHaveFailed;
      } else {
        isFenced &= !call.request().has("data") && call.startNanos() < later.endNanos();
        renewalNanos = Math.max(renewalNanos, call.startNanos());
      }
    }
    boolean mayHaveExpired =
        later.endNanos() - renewalNanos
            >= MILLISECONDS.toNanos(OrderRecord.LEASE_MS - CLOCK_TOLERANCE_MS);
    findings.expectTrue(
        Check.REMOTE_EFFECT_HAS_ONE_LEASE,
        earlier.streamId(),
        earlier.attempt() < later.attempt() && isFenced && (mayHaveFailed || mayHaveExpired),
        () -> "%s overlaps %s, which had the requests %s".formatted(later, earlier, requests));
  }

  /** A completion is stored if it was acknowledged, and only if it was not refused. */
  private void checkCompletion(Operation<JsonNode, JsonNode> call) {
    String token = call.request().required("leaseToken").asText();
    findings.expectEqual(
        Check.ACKNOWLEDGED_COMPLETION_IS_THE_OUTCOME,
        call.streamId(),
        call,
        call.isSuccessful() ? List.of(call.getResponse().path("position").asLong(-1)) : List.of(),
        listOutcomes(call.streamId()).stream()
            .filter(outcome -> readReference(outcome).equals(token))
            .map(StreamRecord::getPosition)
            .toList());
  }

  private void checkOutcome(String streamId, List<StreamRecord> history) {
    if (!hasEffect(streamId)) {
      return;
    }
    List<String> tokens = listOutcomes(streamId).stream().map(LeaseChecker::readReference).toList();
    findings.expectTrue(
        Check.REMOTE_EFFECT_ENDS_ONCE,
        streamId,
        tokens.size() == 1
            && requestsByToken.get(tokens.getFirst()).stream()
                .noneMatch(call -> call.request().has("message") && call.isSuccessful()),
        () -> "expected one outcome, from a lease that has not failed, found " + history);
  }

  private void checkReply(Operation<JsonNode, JsonNode> call) {
    JsonNode response = call.getResponse();
    findings.expectEqual(
        Check.ACKNOWLEDGED_SIGNAL_IS_STORED,
        call.streamId(),
        call,
        List.of(response.required("position").asLong()),
        orders.getHistory(call.streamId()).stream()
            .filter(stored -> stored.getKind() == RecordKind.SIGNAL)
            .map(StreamRecord::getPosition)
            .toList());
    if (!response.required("replyStatus").asText().equals("PENDING")) {
      findings.expectEqual(
          Check.AWAITED_REPLY_IS_THE_STORED_ONE,
          call.streamId(),
          call,
          listOutcomes(call.streamId()).stream().map(LeaseChecker::readReference).toList(),
          response.path("reply").findValuesAsText("reference"));
    }
  }

  private boolean hasEffect(String streamId) {
    return orders.getHistory(streamId).stream()
        .flatMap(stored -> stored.getDecisionsList().stream())
        .anyMatch(decision -> decision.getKind() == DecisionKind.SCHEDULE_EFFECT);
  }

  private List<StreamRecord> listOutcomes(String streamId) {
    return orders.getHistory(streamId).stream()
        .filter(stored -> stored.getKind() == RecordKind.EFFECT_FINISHED)
        .toList();
  }

  private static String readReference(StreamRecord outcome) {
    return Json.parse(outcome.getPayload().getData()).path("reference").asText();
  }
}
