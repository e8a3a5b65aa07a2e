package io.pinlog.transfers;

import static io.pinlog.client.Futures.await;

import com.google.common.collect.ImmutableMap;
import io.pinlog.api.EffectRequests;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.v1.AwaitGrantsRequest;
import io.pinlog.api.v1.CompleteEffectResponse;
import io.pinlog.api.v1.EffectGrant;
import io.pinlog.api.v1.EffectName;
import io.pinlog.api.v1.EffectRequest;
import io.pinlog.api.v1.EffectResponse;
import io.pinlog.api.v1.LeaseEffectsRequest;
import io.pinlog.api.v1.LeasedEffect;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.RecordKind;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.EffectClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Runs the remote effects of the jobs, and also uses leases that have expired or ended. */
final class RemoteEffectService {
  private static final String EFFECT_NAME = "work";
  private static final int MAX_POLL_COUNT = 20;
  private static final long LEASE_DURATION_MS = 1_500;

  /** {@code response} is empty if the lease was lost. */
  private record Completion(
      LeasedEffect lease, Payload result, Optional<CompleteEffectResponse> response) {}

  private final RunContext context;
  private final RequestExecutor executor;
  private final JobInvariant.Checker checker;
  private final EffectName effect;
  private final EffectClient effects;
  private final Queue<LeasedEffect> leases = new ConcurrentLinkedQueue<>();
  private final Queue<LeasedEffect> failedLeases = new ConcurrentLinkedQueue<>();
  private final Queue<Completion> completions = new ConcurrentLinkedQueue<>();

  RemoteEffectService(RunContext context, RequestExecutor executor, JobInvariant.Checker checker) {
    this.checker = checker;
    this.context = context;
    this.executor = executor;
    effect =
        EffectName.newBuilder().setStreamType(JobWorkload.APPLICATION).setName(EFFECT_NAME).build();
    effects = new EffectClient(executor, JobWorkload.APPLICATION, EFFECT_NAME);
  }

  void runRandomScript(RandomGenerator random) {
    List<LeasedEffect> lateLeases = new ArrayList<>();
    for (LeasedEffect lease : pollEffects()) {
      String token = lease.getLeaseToken();
      switch (random.nextInt(6)) {
        case 0 ->
            callUnlessLost(() -> effects.failEffect(token, "test"))
                .ifPresent(_ -> failedLeases.add(lease));
        case 1 -> callUnlessLost(() -> effects.sendHeartbeat(token));
        case 2 -> {}
        default -> completeEffect(lease);
      }
      if (random.nextBoolean()) {
        lateLeases.add(lease);
      }
    }
    if (!lateLeases.isEmpty()) {
      context.environment.sleepFor(random.nextLong(2 * LEASE_DURATION_MS));
      lateLeases.forEach(this::completeEffect);
    }
  }

  /** Completes the effects that wait for a poll, and returns whether there was one. */
  boolean completeQueuedEffects() {
    List<LeasedEffect> polled = pollEffects();
    polled.forEach(this::completeEffect);
    return !polled.isEmpty();
  }

  /** Every job in {@code histories} must have finished. */
  void checkOutcomes(Map<String, List<StreamRecord>> histories) {
    histories.forEach(
        (streamId, history) -> {
          List<StreamRecord> outcomes = listOutcomes(history);
          checkEqual("The outcome count of " + streamId, 1, outcomes.size());
          outcomes.forEach(outcome -> checkOutcome(streamId, outcome));
        });
  }

  static List<StreamRecord> listOutcomes(List<StreamRecord> history) {
    return history.stream()
        .filter(record -> record.getKind() == RecordKind.EFFECT_FINISHED)
        .toList();
  }

  private void checkOutcome(String streamId, StreamRecord outcome) {
    int attempt = Entry.parseJson(outcome.getPayload().getData()).required("attempt").asInt();
    List<Integer> attempts = listAttempts(leases, streamId);
    checker.checkCondition(
        JobInvariant.REMOTE_EFFECT_HAS_ONE_OUTCOME,
        attempts.stream().distinct().count() == attempts.size()
            && attempts.stream().allMatch(leased -> leased <= attempt)
            && !listAttempts(failedLeases, streamId).contains(attempt),
        () ->
            "%s has the result of attempt %d; the leases were %s, and %s had failed"
                .formatted(streamId, attempt, attempts, listAttempts(failedLeases, streamId)));
    for (Completion completion : completions) {
      if (completion.lease().getStreamId().equals(streamId)) {
        String subject = streamId + " with " + completion.result().getData().toStringUtf8();
        boolean isStored = completion.result().getData().equals(outcome.getPayload().getData());
        checkEqual(
            "The position of the completion of " + subject,
            isStored ? Optional.of(outcome.getPosition()) : Optional.empty(),
            completion.response().map(CompleteEffectResponse::getPosition));
      }
    }
  }

  private static List<Integer> listAttempts(Queue<LeasedEffect> candidates, String streamId) {
    return candidates.stream()
        .filter(lease -> lease.getStreamId().equals(streamId))
        .map(LeasedEffect::getAttempt)
        .toList();
  }

  private void checkEqual(String subject, Object expected, Object found) {
    checker.checkEqual(JobInvariant.REMOTE_EFFECT_HAS_ONE_OUTCOME, subject, expected, found);
  }

  /** Each call has another result. */
  private void completeEffect(LeasedEffect lease) {
    Payload result =
        Entry.createPayload(
            "Done",
            1,
            ImmutableMap.of(
                "attempt", lease.getAttempt(), "sequence", context.sequence.incrementAndGet()));
    Optional<CompleteEffectResponse> response =
        callUnlessLost(() -> effects.completeEffect(lease.getLeaseToken(), result));
    completions.add(new Completion(lease, result, response));
  }

  private <T> Optional<T> callUnlessLost(Supplier<CompletableFuture<T>> call) {
    try {
      return Optional.of(context.retryRequest(() -> await(call.get())));
    } catch (PinlogException e) {
      if (!EffectClient.isLeaseLost(e)) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** {@link EffectClient#pollEffects} has timers that the simulator does not control. */
  private List<LeasedEffect> pollEffects() {
    List<LeasedEffect> polled = new ArrayList<>();
    var request = AwaitGrantsRequest.newBuilder().setMaxCount(MAX_POLL_COUNT).setWaitMs(500);
    for (EffectGrant grant :
        executeRequest(EffectRequest.newBuilder().setAwaitGrants(request)).getGrantsList()) {
      var lease = LeaseEffectsRequest.newBuilder().setGrant(grant);
      polled.addAll(executeRequest(EffectRequest.newBuilder().setLease(lease)).getLeasesList());
    }
    leases.addAll(polled);
    return polled;
  }

  private EffectResponse executeRequest(EffectRequest.Builder request) {
    return context
        .retryRequest(
            () -> await(executor.execute(EffectRequests.createRequest(request.setEffect(effect)))))
        .getEffect();
  }
}
