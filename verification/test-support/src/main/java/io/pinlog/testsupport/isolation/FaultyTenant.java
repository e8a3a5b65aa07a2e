package io.pinlog.testsupport.isolation;

import static io.pinlog.testsupport.isolation.TenantRelease.createCommand;

import io.pinlog.api.Protocol;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.client.Futures;
import io.pinlog.client.PinlogClient;
import io.pinlog.client.StoreClient;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.cluster.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The clients of the faulty application. They run until their deadline. */
final class FaultyTenant {
  private static final long EXPENSIVE_ROUND_COUNT = 5_000_000;
  private static final int FLOODING_CLIENT_COUNT = 16;
  private static final int MAX_PENDING_COUNT = 4000;
  private static final int STALLED_CLIENT_COUNT = 20;
  private static final Duration FIRST_FAILURE_TIMEOUT = Duration.ofSeconds(90);

  private final PinlogClient client;
  private final WorkflowClient workflows;
  private final List<String> addresses;
  private final String streamType;
  private final int sizePercent;
  private final AtomicLong evidenceCount = new AtomicLong();
  private volatile long deadlineNanos;
  private volatile boolean isAwaitingEvidence;
  private long requestCount;

  FaultyTenant(
      PinlogClient client,
      List<String> addresses,
      String streamType,
      int sizePercent,
      Duration duration) {
    this.client = client;
    this.workflows = new WorkflowClient(client);
    this.addresses = addresses;
    this.streamType = streamType;
    this.sizePercent = sizePercent;
    this.deadlineNanos = System.nanoTime() + duration.toNanos();
  }

  /** Returns the number of responses that show that {@code fault} has occurred. */
  long runFault(TenantFault fault) throws IOException {
    switch (fault) {
      case LOOPING_LOGIC -> sendLoops();
      case EXPENSIVE_LOGIC ->
          sendCommands(
              Integer.MAX_VALUE,
              scaleCount(4000),
              createCommand("compute", EXPENSIVE_ROUND_COUNT, ""));
      case CRASHING_EFFECTS -> scheduleEffects();
      case STALLED_CLIENTS -> stallClients();
      case LARGE_REQUESTS -> sendLargeRequests();
      case LARGE_STATES -> growStates();
      case HOT_STREAM -> floodStream();
      case TIMER_BURST -> startTimers();
    }
    return evidenceCount.get();
  }

  /**
   * Waits for the first stored failure of a crashing effect, which an earlier fix would prevent. It
   * can take two starts of handler processes, which get little CPU time on busy cores. The clients
   * continue meanwhile, and for {@code overlap} afterwards.
   */
  void awaitEvidence(TenantFault fault, Duration overlap) {
    if (fault == TenantFault.CRASHING_EFFECTS) {
      isAwaitingEvidence = true;
      try {
        Polling.waitUntil(() -> evidenceCount.get() > 0, FIRST_FAILURE_TIMEOUT);
        deadlineNanos = System.nanoTime() + overlap.toNanos();
      } finally {
        isAwaitingEvidence = false;
      }
    }
  }

  private void sendLoops() {
    IntStream.range(0, scaleCount(400))
        .mapToObj(_ -> startCommand(createCommand("forward", Long.MAX_VALUE, "")))
        .toList()
        .forEach(this::countFailure);
    while (sleepUnlessFinished(100)) {
      countFailure(startCommand(createCommand("compute", Long.MAX_VALUE, "")));
    }
    Polling.waitUntil(() -> evidenceCount.get() > 0, FIRST_FAILURE_TIMEOUT);
  }

  private void scheduleEffects() {
    do {
      Stream.of("exit", "leak", "loop")
          .forEach(mode -> Futures.await(startCommand(createCommand("effect", 0, mode))));
      evidenceCount.addAndGet(countFailedEffects());
    } while (sleepUnlessFinished(1000));
    Polling.waitUntil(
        () -> evidenceCount.addAndGet(countFailedEffects()) > 0, FIRST_FAILURE_TIMEOUT);
  }

  /** Of the first three workflows, whose effects have the three modes. */
  private long countFailedEffects() {
    StoreClient store = new StoreClient(client);
    return IntStream.range(0, 3)
        .filter(
            index ->
                Futures.await(store.listTasks(streamType + "/" + index, "", 1))
                    .getTasksList()
                    .stream()
                    .anyMatch(task -> task.hasAttempts()))
        .count();
  }

  private void stallClients() throws IOException {
    sendCommands(12, 1, createLargeCommand());
    for (int round = 0; sleepUnlessFinished(0); round++) {
      String address = addresses.get(round % addresses.size());
      try (StalledClients clients = new StalledClients()) {
        for (int index = 0; index < STALLED_CLIENT_COUNT; index++) {
          clients.addReader(address, streamType + "/0");
          clients.addUpload(address);
          clients.addSubscriber(address, streamType);
          sleepUnlessFinished(100);
        }
        sleepUnlessFinished(18_000);
      }
    }
  }

  private void sendLargeRequests() {
    byte[] data = createLargeCommand().getData().toByteArray();
    StoreClient store = new StoreClient(client);
    String ledgerId = streamType + "-ledger/a";
    var append =
        AppendRequest.newBuilder()
            .setStreamId(ledgerId)
            .setEpoch(Futures.await(store.acquireStream(ledgerId, "loader")));
    Payload event = Payload.newBuilder().setType("T").build();
    IntStream.range(0, scaleCount(400_000))
        .forEach(
            index ->
                append.addRecords(
                    StreamRecord.newBuilder().setRequestId("r" + index).setPayload(event)));
    do {
      countFailure(store.appendRecords(append.build()));
      for (int index = 0; index < scaleCount(256); index++) {
        String address = addresses.get(index % addresses.size());
        String streamId = streamType + "/" + requestCount++;
        Thread.startVirtualThread(
            () ->
                evidenceCount.addAndGet(TenantRelease.postSignal(address, streamId, data) ? 1 : 0));
      }
    } while (sleepUnlessFinished(30_000));
  }

  private void growStates() {
    Thread.startVirtualThread(
        () -> {
          for (int index = 0; sleepUnlessFinished(10_000); index++) {
            countFailure(
                workflows.sendSignal(
                    streamType + "/leak-" + index, "r", createCommand("grow", Long.MAX_VALUE, "")));
          }
        });
    sendCommands(Integer.MAX_VALUE, scaleCount(300), createCommand("grow", 100_000, ""));
  }

  private void floodStream() {
    Payload command = createCommand("add", 0, "");
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int index = 0; index < scaleCount(FLOODING_CLIENT_COUNT); index++) {
        String idPrefix = index + "-";
        threads.execute(
            () -> {
              try (PinlogClient flooding = PinlogClient.connect(String.join(",", addresses))) {
                WorkflowClient sender = new WorkflowClient(flooding);
                sendSignals(
                    Integer.MAX_VALUE,
                    MAX_PENDING_COUNT,
                    number -> sender.sendSignal(streamType + "/0", idPrefix + number, command));
              }
            });
      }
    }
  }

  private void startTimers() {
    int streamCount = scaleCount(50_000);
    while (sleepUnlessFinished(0)) {
      sendCommands(
          streamCount,
          streamCount,
          createCommand("timers", System.currentTimeMillis() + scaleCount(15_000), "10"));
      for (int index = 0; index < Math.min(streamCount, 100) && sleepUnlessFinished(10); ) {
        index +=
            TenantRelease.readField(workflows, streamType + "/" + index, "timerCount") == 0 ? 1 : 0;
      }
    }
  }

  /** Sends {@code command} to the first {@code streamCount} streams in turn. */
  private void sendCommands(int commandCount, int streamCount, Payload command) {
    sendSignals(
        commandCount,
        Math.min(streamCount, MAX_PENDING_COUNT),
        index ->
            workflows.sendSignal(
                streamType + "/" + index % streamCount, "r" + requestCount++, command));
  }

  private void sendSignals(
      int signalCount, int windowSize, IntFunction<CompletableFuture<?>> sender) {
    Semaphore window = new Semaphore(windowSize);
    for (int index = 0; index < signalCount && sleepUnlessFinished(0); index++) {
      window.acquireUninterruptibly();
      var _ =
          sender
              .apply(index)
              .whenComplete(
                  (_, error) -> {
                    evidenceCount.addAndGet(error == null ? 1 : 0);
                    window.release();
                  });
    }
    window.acquireUninterruptibly(windowSize);
  }

  private CompletableFuture<?> startCommand(Payload command) {
    return workflows.sendSignal(streamType + "/" + requestCount++, "r", command);
  }

  private void countFailure(CompletableFuture<?> request) {
    var _ = request.whenComplete((_, error) -> evidenceCount.addAndGet(error == null ? 0 : 1));
  }

  private static Payload createLargeCommand() {
    byte[] bytes = new byte[Protocol.MAX_EVENT_BYTES / 2 - 32];
    new Random(1).nextBytes(bytes);
    return createCommand("add", 0, HexFormat.of().formatHex(bytes));
  }

  private int scaleCount(int count) {
    return Math.ceilDiv(count * sizePercent, 100);
  }

  /** Returns whether time remains. */
  private boolean sleepUnlessFinished(long durationMs) {
    if (isAwaitingEvidence) {
      Polling.sleepFor(Duration.ofMillis(durationMs));
      return true;
    }
    if (durationMs > 0) {
      Polling.sleepFor(
          Duration.ofNanos(Math.min(durationMs * 1_000_000, deadlineNanos - System.nanoTime())));
    }
    return deadlineNanos - System.nanoTime() > 0;
  }
}
