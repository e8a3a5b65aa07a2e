package io.pinlog.testsupport.isolation;

import io.pinlog.api.v1.Payload;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.Polling;
import java.net.HttpURLConnection;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The application that must not be delayed. It gets 100 signals per second in an open loop. A tenth
 * start a timer, and half of the others use HTTP.
 */
final class HealthyTenant implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(HealthyTenant.class);
  private static final long LOGGED_LATENCY_MS = 250;
  private static final int STREAM_COUNT = 49;
  private static final long INTERVAL_NANOS = 10_000_000;
  private static final long RETRY_DELAY_MS = 25;
  private static final long TIMER_DELAY_MS = 2000;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final String streamType;
  private final List<String> addresses;
  private final PinlogClient client;
  private final WorkflowClient workflows;
  private final HttpClient http = TenantRelease.createHttpClient();
  private final AtomicLong lastLoggedSecond = new AtomicLong();
  private long maxSendDelayMs;
  private int signalCount;
  private long addCount;

  HealthyTenant(String streamType, List<String> addresses) {
    this.streamType = streamType;
    this.addresses = addresses;
    client =
        PinlogClient.newBuilder(String.join(",", addresses)).setRequestTimeout(TIMEOUT).build();
    workflows = new WorkflowClient(client);
  }

  /**
   * Sends signals until {@code end} completes. Returns their latencies in ms, in ascending order.
   */
  List<Long> measureSteps(CompletableFuture<?> end) {
    List<CompletableFuture<Long>> latenciesMs = new ArrayList<>();
    for (long dueNanos = System.nanoTime(); !end.isDone(); dueNanos += INTERVAL_NANOS) {
      long intendedNanos = dueNanos;
      Polling.sleepFor(Duration.ofNanos(dueNanos - System.nanoTime()));
      maxSendDelayMs = Math.max(maxSendDelayMs, (System.nanoTime() - dueNanos) / 1_000_000);
      latenciesMs.add(startSignal(signalCount++).thenApply(_ -> measureLatencyMs(intendedNanos)));
    }
    return latenciesMs.stream().map(Futures::await).sorted().toList();
  }

  /** Forgets the delays of the signals and timers so far. */
  void resetDelays() {
    maxSendDelayMs = 0;
    Payload reset = TenantRelease.createCommand("reset", 0, "");
    IntStream.range(0, STREAM_COUNT)
        .mapToObj(index -> workflows.sendSignal(streamType + "/" + index, "reset", reset))
        .toList()
        .forEach(Futures::await);
  }

  /** Returns the longest time by which this process has sent a signal late. */
  long getMaxSendDelayMs() {
    return maxSendDelayMs;
  }

  /** Waits for the pending timers, and returns the longest delay of any timer. */
  long measureTimerDelayMs() {
    return Polling.waitUntil(() -> readFields("timerCount").sum() == 0, TIMEOUT)
        ? readFields("maxDelayMs").max().orElseThrow()
        : TIMEOUT.toMillis();
  }

  boolean hasAppliedEachSignalOnce() {
    return readFields("addCount").sum() == addCount;
  }

  @Override
  public void close() {
    http.shutdownNow();
    client.close();
  }

  /** Logs at most one slow step per second, whose time can be found in the nodes' logs. */
  private long measureLatencyMs(long intendedNanos) {
    long latencyMs = (System.nanoTime() - intendedNanos) / 1_000_000;
    long second = System.currentTimeMillis() / 1000;
    if (latencyMs > LOGGED_LATENCY_MS && lastLoggedSecond.getAndSet(second) != second) {
      LOG.info("A step of the healthy application took {} ms", latencyMs);
    }
    return latencyMs;
  }

  private LongStream readFields(String fieldName) {
    return IntStream.range(0, STREAM_COUNT)
        .mapToLong(
            index -> TenantRelease.readField(workflows, streamType + "/" + index, fieldName));
  }

  private CompletableFuture<?> startSignal(int index) {
    String streamId = streamType + "/" + index % STREAM_COUNT;
    String requestId = "r" + index;
    if (index % 10 == 0) {
      return workflows.sendSignal(
          streamId,
          requestId,
          TenantRelease.createCommand("timers", System.currentTimeMillis() + TIMER_DELAY_MS, "1"));
    }
    addCount++;
    Payload add = TenantRelease.createCommand("add", 0, "");
    if (index % 2 == 0) {
      return workflows.sendSignal(streamId, requestId, add);
    }
    HttpRequest request =
        TenantRelease.createHttpSignal(
            addresses.get(index / 2 % addresses.size()),
            streamId,
            requestId,
            add.getData().toStringUtf8());
    return sendUntilAccepted(request, System.nanoTime() + TIMEOUT.toNanos());
  }

  /** Uses no virtual thread, which would queue behind those of the faulty clients. */
  private CompletableFuture<Boolean> sendUntilAccepted(HttpRequest request, long deadlineNanos) {
    return http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
        .handle(
            (response, error) ->
                error == null && response.statusCode() == HttpURLConnection.HTTP_OK)
        .thenCompose(
            accepted ->
                accepted || System.nanoTime() - deadlineNanos > 0
                    ? CompletableFuture.completedFuture(accepted)
                    : new CompletableFuture<>()
                        .completeOnTimeout(true, RETRY_DELAY_MS, TimeUnit.MILLISECONDS)
                        .thenCompose(_ -> sendUntilAccepted(request, deadlineNanos)));
  }
}
