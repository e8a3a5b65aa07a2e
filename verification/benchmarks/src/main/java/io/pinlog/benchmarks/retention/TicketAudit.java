package io.pinlog.benchmarks.retention;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.ListStreamsRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.StreamRecord;
import io.pinlog.benchmarks.retention.TicketLoad.Ticket;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.client.StoreClient;
import io.pinlog.local.load.Violations;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Checks that retention deletes the expired tickets, not before their time, and nothing else. */
final class TicketAudit {
  /** One closed ticket in this many is read before it expires, and retried after that. */
  private static final int SAMPLE_INTERVAL = 16;

  private static final int MAX_IN_FLIGHT_COUNT = 2_048;

  private final ScenarioRun run;
  private final TicketLoad load;
  private final StoreClient store;
  private final Duration closedAfter;
  private final Map<Ticket, CompletableFuture<?>> pendingReads = new ConcurrentHashMap<>();

  TicketAudit(ScenarioRun run, TicketLoad load, Duration closedAfter) {
    this.run = run;
    this.load = load;
    this.closedAfter = closedAfter;
    store = new StoreClient(run.client());
  }

  /** Reads a sampled ticket after three quarters of its retention period. */
  void scheduleRead(Ticket ticket) {
    if (ticket.number % SAMPLE_INTERVAL == 0) {
      long delayNanos = ticket.lastSendNanos + closedAfter.toNanos() / 4 * 3 - System.nanoTime();
      CompletableFuture<?> read =
          CompletableFuture.supplyAsync(
                  () -> ticket, CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS))
              .thenCompose(this::checkHistory);
      pendingReads.put(ticket, read);
      read.thenRun(() -> pendingReads.remove(ticket));
    }
  }

  /** Awaits the scheduled reads, and returns the size of the open tickets' records. */
  long checkOpenTickets() {
    List.copyOf(pendingReads.values()).forEach(CompletableFuture::join);
    LongAdder sizeBytes = new LongAdder();
    runChecks(
        load.getOpenTickets().stream(), ticket -> checkHistory(ticket).thenAccept(sizeBytes::add));
    return sizeBytes.sum();
  }

  boolean hasClosedTickets() {
    int openCount = load.getOpenTickets().size();
    return store
            .scanStreams(
                ListStreamsRequest.newBuilder().setStreamType(TicketLoad.STREAM_TYPE).build())
            .limit(openCount + 1L)
            .count()
        > openCount;
  }

  /** Checks that every closed ticket has a tombstone, and returns their count. */
  long checkDeletedTickets() {
    Set<Long> openNumbers =
        load.getOpenTickets().stream().map(ticket -> ticket.number).collect(Collectors.toSet());
    runChecks(
        LongStream.range(0, load.getTicketCount())
            .boxed()
            .filter(number -> !openNumbers.contains(number)),
        this::checkDeleted);
    return load.getTicketCount() - openNumbers.size();
  }

  private CompletableFuture<?> checkDeleted(long number) {
    String streamId = load.getStreamId(number);
    CompletableFuture<?> request =
        number % SAMPLE_INTERVAL == 0 ? load.sendSignal(number, 0) : store.readStream(streamId, 0);
    return request.whenComplete(
        (_, error) -> {
          if (error == null || PinlogException.from(error).getCode() != ErrorCode.STREAM_DELETED) {
            run.violations()
                .addViolation(
                    Violations.Kind.WRONG_STATE,
                    "Stream %s: expected STREAM_DELETED, found %s"
                        .formatted(streamId, error == null ? "a success" : error));
          }
        });
  }

  /** Yields the size of the records. */
  private CompletableFuture<Long> checkHistory(Ticket ticket) {
    String streamId = load.getStreamId(ticket.number);
    return store
        .readStream(streamId, 0)
        .handle(
            (page, error) -> {
              if (error != null) {
                run.violations()
                    .addViolation(
                        Violations.Kind.LOST, "Cannot read stream " + streamId + ": " + error);
                return 0L;
              }
              if (!matchesResponses(ticket, page.getRecordsList())) {
                run.violations()
                    .addViolation(
                        Violations.Kind.WRONG_RECORD,
                        "Stream " + streamId + " differs from its acknowledged signals");
              }
              return page.getRecordsList().stream()
                  .mapToLong(StreamRecord::getSerializedSize)
                  .sum();
            });
  }

  private boolean matchesResponses(Ticket ticket, List<StreamRecord> records) {
    Set<List<Object>> expected = new HashSet<>();
    for (int signalIndex = 0; signalIndex < ticket.responses.length(); signalIndex++) {
      SignalResponse response = ticket.responses.get(signalIndex);
      if (response != null) {
        expected.add(
            List.of(
                response.getPosition(),
                response.getDigest(),
                load.createPayload(ticket.number, signalIndex)));
      }
    }
    return records.size() == expected.size()
        && records.stream()
            .allMatch(
                record ->
                    expected.remove(
                        List.of(record.getPosition(), record.getDigest(), record.getPayload())));
  }

  private static <T> void runChecks(Stream<T> subjects, Function<T, CompletableFuture<?>> check) {
    Semaphore permits = new Semaphore(MAX_IN_FLIGHT_COUNT);
    subjects.forEach(
        subject -> {
          permits.acquireUninterruptibly();
          check.apply(subject).whenComplete((_, _) -> permits.release());
        });
    permits.acquireUninterruptibly(MAX_IN_FLIGHT_COUNT);
  }
}
