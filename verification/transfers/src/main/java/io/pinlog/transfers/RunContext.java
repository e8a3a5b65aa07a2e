package io.pinlog.transfers;

import io.pinlog.api.Failures;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.DeliveryId;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.SignalRequest;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** What the clients of one run share. Thread-safe. */
final class RunContext {
  /** The key of an account that is never opened. */
  static final String MISSING_KEY = "missing";

  private static final long TIMEOUT_MS = 150_000;
  private static final long RETRY_DELAY_MS = 100;
  private static final long MAX_POLL_INTERVAL_MS = 4_000;

  /** A signal that was sent at {@code startSequence} and acknowledged at {@code endSequence}. */
  record Acknowledgement(
      SignalRequest request, long position, long startSequence, long endSequence) {}

  record LogicVersion(String application, int version) {}

  final TransferEnvironment environment;
  final AccountReleases releases;

  /** Orders the starts and ends of all clients' requests. */
  final AtomicLong sequence = new AtomicLong();

  final Queue<Acknowledgement> acknowledgements = new ConcurrentLinkedQueue<>();

  /** The accounts whose creation was acknowledged, oldest first. */
  final List<String> accountIds = new CopyOnWriteArrayList<>();

  /** The version in each account's last acknowledgement. */
  final Map<String, LogicVersion> accountVersions = new ConcurrentHashMap<>();

  /** Other versions get no withdrawals, so that an overpaying release can pass verification. */
  final Set<LogicVersion> withdrawingVersions = ConcurrentHashMap.newKeySet();

  /** The highest version that each application has deployed. */
  final Map<String, Integer> latestVersions = new ConcurrentHashMap<>();

  /** The deliveries that an operator has asked to fail, whatever the response was. */
  final Set<DeliveryId> failedDeliveryIds = ConcurrentHashMap.newKeySet();

  /** The accounts that an operator has asked to reset, whatever the response was. */
  final Set<String> resetAccountIds = ConcurrentHashMap.newKeySet();

  RunContext(TransferEnvironment environment, AccountReleases releases) {
    this.environment = environment;
    this.releases = releases;
  }

  static <T> T drawElement(RandomGenerator random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** The age rank is log-uniform, so recent accounts are far busier than old ones. */
  String drawAccountId(RandomGenerator random) {
    int accountCount = accountIds.size();
    return accountIds.get(
        accountCount - (int) StrictMath.pow(accountCount + 1.0, random.nextDouble()));
  }

  /** The ID is also unique among the runs on one cluster, whose application names differ. */
  String createRequestId(String application) {
    return application + "-" + sequence.incrementAndGet();
  }

  /** Repeats {@code request} after each retryable failure, until the timeout. */
  <T> T retryRequest(Supplier<T> request) {
    long deadlineMs = environment.getTimeMillis() + TIMEOUT_MS;
    while (true) {
      try {
        return request.get();
      } catch (PinlogException e) {
        if (!e.isRetryable() || environment.getTimeMillis() > deadlineMs) {
          throw e;
        }
        environment.sleepFor(RETRY_DELAY_MS);
      }
    }
  }

  /** Polls until {@code backlog} describes nothing. A timeout is a violation, and ends the run. */
  void awaitDrained(Supplier<Optional<String>> backlog) {
    long deadlineMs = environment.getTimeMillis() + TIMEOUT_MS;
    for (long delayMillis = 500; ; delayMillis = Math.min(2 * delayMillis, MAX_POLL_INTERVAL_MS)) {
      Optional<String> description = retryRequest(backlog);
      if (description.isEmpty() || environment.getTimeMillis() > deadlineMs) {
        environment.checkCondition(
            TransferInvariant.BACKLOG_DRAINS, description.isEmpty(), description::orElseThrow);
        if (description.isPresent()) {
          throw new IllegalStateException("The remaining checks need a drained cluster");
        }
        return;
      } else if (delayMillis == MAX_POLL_INTERVAL_MS) {
        environment.reportLongWait(description.orElseThrow());
      }
      environment.sleepFor(delayMillis);
    }
  }

  void checkFailure(Object request, Failure failure, boolean hasCause) {
    environment.checkCondition(
        TransferInvariant.FAILURE_HAS_A_CAUSE,
        hasCause || Failures.isRetryable(failure.getCode()),
        () ->
            "%s: %s, in response to %s"
                .formatted(failure.getCode(), failure.getMessage(), request));
  }
}
