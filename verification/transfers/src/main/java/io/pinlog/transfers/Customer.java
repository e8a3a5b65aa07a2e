package io.pinlog.transfers;

import static io.pinlog.client.Futures.await;

import com.google.common.collect.ImmutableMap;
import io.pinlog.api.PinlogException;
import io.pinlog.api.RequestExecutor;
import io.pinlog.api.StreamIds;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.client.WorkflowClient;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Opens accounts and sends them random signals. Thread-safe. */
final class Customer {
  private static final int MIN_ACCOUNT_COUNT = 4;
  private static final int MAX_ACCOUNT_COUNT = 400;

  /** The failures that a concurrent rollout, a faulty release or the logic can cause. */
  private static final Set<ErrorCode> EXPECTED_FAILURES =
      EnumSet.of(
          ErrorCode.REJECTED,
          ErrorCode.STREAM_PARKED,
          ErrorCode.UNKNOWN_VERSION,
          ErrorCode.LOGIC_FAILED);

  private final RunContext context;
  private final WorkflowClient workflows;

  Customer(RunContext context, RequestExecutor executor) {
    this.context = context;
    workflows = new WorkflowClient(executor);
  }

  void sendRandomRequest(RandomGenerator random) {
    int accountCount = context.accountIds.size();
    if (accountCount < MIN_ACCOUNT_COUNT
        || (accountCount < MAX_ACCOUNT_COUNT && random.nextInt(12) == 0)) {
      String application = RunContext.drawElement(random, context.releases.listApplications());
      String accountId = application + "/" + context.sequence.incrementAndGet();
      if (sendSignal(accountId, _ -> Entry.createPayload("Open", 1, ImmutableMap.of())).isEmpty()) {
        context.accountIds.add(accountId);
      }
    } else if (random.nextInt(200) == 0) {
      cancelAccount(context.drawAccountId(random));
    } else {
      String accountId = context.drawAccountId(random);
      if (random.nextInt(12) == 0) {
        freezeAccount(accountId, random.nextLong(1_000));
      } else {
        sendSignal(accountId, id -> drawPayload(random, accountId, id));
      }
    }
  }

  /**
   * Sends the payload that {@code payloads} gives for a new request ID, and returns any failure.
   */
  Optional<Failure> sendSignal(String accountId, Function<String, Payload> payloads) {
    String application = StreamIds.getType(accountId);
    String requestId = context.createRequestId(application);
    SignalRequest request =
        SignalRequest.newBuilder()
            .setStreamId(accountId)
            .setRequestId(requestId)
            .setPayload(payloads.apply(requestId))
            .build();
    long startSequence = context.sequence.incrementAndGet();
    try {
      SignalResponse response = await(workflows.sendSignal(request));
      context.acknowledgements.add(
          new RunContext.Acknowledgement(
              request, response.getPosition(), startSequence, context.sequence.incrementAndGet()));
      context.accountVersions.put(
          accountId, new RunContext.LogicVersion(application, response.getLogicVersion()));
      return Optional.empty();
    } catch (PinlogException e) {
      context.checkFailure(request, e.getFailure(), EXPECTED_FAILURES.contains(e.getCode()));
      return Optional.of(e.getFailure());
    }
  }

  void cancelAccount(String accountId) {
    // A reset reopens the account, but its earlier request IDs stay used.
    String requestId = "cancellation-" + context.sequence.get();
    try {
      await(workflows.cancelWorkflow(accountId, requestId, "requested by the workload"));
    } catch (PinlogException e) {
      context.checkFailure(
          "the cancellation of " + accountId, e.getFailure(), e.getCode() == ErrorCode.CONFLICT);
    }
  }

  /** A late copy of a transfer that was refused meanwhile would then be accepted by the logic. */
  private void freezeAccount(String accountId, long durationMs) {
    sendSignal(accountId, _ -> Entry.createPayload("Freeze", 1, ImmutableMap.of("frozen", true)));
    context.environment.sleepFor(durationMs);
    sendSignal(accountId, _ -> Entry.createPayload("Freeze", 1, ImmutableMap.of("frozen", false)));
  }

  private Payload drawPayload(RandomGenerator random, String accountId, String id) {
    long cents = random.nextLong(2, 30);
    int percentile = random.nextInt(100);
    if (percentile < 40) {
      String targetId =
          random.nextInt(30) == 0
              ? StreamIds.getType(accountId) + "/" + RunContext.MISSING_KEY
              : context.drawAccountId(random);
      // Few runs end on a throwing release, and those need a transfer that waits for its fix.
      long transferCents = random.nextInt(3) == 0 ? AccountRelease.THROWING_CENTS : cents;
      return Entry.createPayload(
          "Transfer",
          1,
          ImmutableMap.of(
              "id", id, "target", targetId, "cents", transferCents, "count", random.nextInt(1, 4)));
    } else if (percentile < 55) {
      // Multiples of one interval make equal due times likely.
      long intervalMs = RunContext.drawElement(random, List.of(1L, 30L, 700L));
      List<Long> delaysMillis =
          random.longs(3, 0, 4).mapToObj(factor -> factor * intervalMs).toList();
      return Entry.createPayload(
          "Lend", 1, ImmutableMap.of("id", id, "cents", cents, "delaysMs", delaysMillis));
    }
    ImmutableMap<String, Object> fields = ImmutableMap.of("id", id, "cents", cents);
    if (percentile < 67) {
      return Entry.createPayload("Purchase", 1, fields);
    } else if (percentile < 68) {
      return Entry.createPayload("Settle", 1, fields);
    } else if (percentile < 85
        && context.withdrawingVersions.contains(context.accountVersions.get(accountId))) {
      return Entry.createPayload("Withdraw", 1, fields);
    }
    int latestVersion = context.latestVersions.getOrDefault(StreamIds.getType(accountId), 1);
    return Entry.createCredit(id, cents, 1 + random.nextInt(latestVersion));
  }
}
