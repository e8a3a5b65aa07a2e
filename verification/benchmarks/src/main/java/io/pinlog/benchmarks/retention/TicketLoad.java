package io.pinlog.benchmarks.retention;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.benchmarks.scenario.ScenarioRun;
import io.pinlog.client.DeployClient;
import io.pinlog.client.Futures;
import io.pinlog.client.WorkflowClient;
import io.pinlog.local.load.RandomBytes;
import io.pinlog.local.load.Violations;
import io.pinlog.local.load.ZipfSampler;
import io.pinlog.testkit.ReleaseCompiler;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/**
 * An open loop of 512-byte signals to workflows that close at their eighth. The open workflows get
 * Zipf-distributed shares, so lifetimes range from milliseconds to minutes. One thread calls it.
 */
final class TicketLoad {
  static final String STREAM_TYPE = "ticket";
  static final int SIGNALS_PER_WORKFLOW = 8;

  private static final int OPEN_WORKFLOW_COUNT = 10_000;
  private static final int MAX_IN_FLIGHT_COUNT = 60_000;
  private static final int NOTE_RANDOM_BYTES = 375;
  private static final String SOURCE =
      """
      import io.pinlog.sdk.*;

      record Comment(String note) {}
      record Ticket(int commentCount, String lastNote) {}

      @Workflow(type = "%s", version = 1, startsOn = Comment.class)
      class TicketLogic implements Logic<Ticket, Comment> {
        public Ticket createInitialState() {
          return new Ticket(0, "");
        }

        public Ticket applyEvent(Ticket ticket, Comment comment, Context context) {
          Ticket next = new Ticket(ticket.commentCount() + 1, comment.note());
          return next.commentCount() == %d ? context.completeWorkflow(next) : next;
        }
      }
      """
          .formatted(STREAM_TYPE, SIGNALS_PER_WORKFLOW);

  /** A workflow, and what its signals were answered with. */
  static final class Ticket {
    final long number;

    /** By signal index; null until the signal is acknowledged. */
    final AtomicReferenceArray<@Nullable SignalResponse> responses =
        new AtomicReferenceArray<>(SIGNALS_PER_WORKFLOW);

    private final AtomicInteger acknowledgedCount = new AtomicInteger();
    private int sentCount;

    /** The workflow cannot have closed before this. */
    volatile long lastSendNanos;

    Ticket(long number) {
      this.number = number;
    }
  }

  private final ScenarioRun run;
  private final WorkflowClient workflows;
  private final SplittableRandom random;
  private final ZipfSampler sampler = new ZipfSampler(OPEN_WORKFLOW_COUNT);
  private final Map<Integer, Ticket> openTicketsByRank = new HashMap<>();
  private final LongAdder acknowledgedCount = new LongAdder();
  private long ticketCount;

  /** Deploys the application. */
  TicketLoad(ScenarioRun run) throws IOException {
    this.run = run;
    workflows = new WorkflowClient(run.client());
    random = new SplittableRandom(run.seed());
    Path jar =
        Files.write(run.directory().resolve("ticket.jar"), ReleaseCompiler.compileRelease(SOURCE));
    Futures.await(new DeployClient(run.client()).deployRelease(jar));
  }

  /** Tickets are numbered from 0. */
  long getTicketCount() {
    return ticketCount;
  }

  long getAcknowledgedCount() {
    return acknowledgedCount.sum();
  }

  Collection<Ticket> getOpenTickets() {
    return openTicketsByRank.values();
  }

  /** The key has the length of a UUID. */
  String getStreamId(long number) {
    return STREAM_TYPE
        + "/"
        + new UUID(new SplittableRandom(run.seed() + number).nextLong(), number);
  }

  Payload createPayload(long number, int signalIndex) {
    byte[] note =
        RandomBytes.createBytes(
            run.seed() + number * SIGNALS_PER_WORKFLOW + signalIndex, NOTE_RANDOM_BYTES);
    return Payload.newBuilder()
        .setType("Comment")
        .setSchemaVersion(1)
        .setData(
            ByteString.copyFrom(
                "{\"note\":\"" + Base64.getUrlEncoder().encodeToString(note) + "\"}", US_ASCII))
        .build();
  }

  CompletableFuture<SignalResponse> sendSignal(long number, int signalIndex) {
    return workflows.sendSignal(
        getStreamId(number), "signal-" + signalIndex, createPayload(number, signalIndex));
  }

  /**
   * Returns the latencies in microseconds, from the intended send times, once all are known.
   *
   * @param closeListener receives each ticket whose signals are all acknowledged; must not block
   */
  Histogram runLoad(int ratePerSecond, Duration duration, Consumer<Ticket> closeListener) {
    Recorder latencies = new Recorder(3);
    Semaphore permits = new Semaphore(MAX_IN_FLIGHT_COUNT);
    long startNanos = System.nanoTime();
    for (long sentCount = 0; sentCount < ratePerSecond * duration.toSeconds(); sentCount++) {
      long intendedNanos = startNanos + sentCount * 1_000_000_000 / ratePerSecond;
      while (intendedNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(intendedNanos - System.nanoTime());
      }
      permits.acquireUninterruptibly();
      sendNextSignal(closeListener)
          .whenComplete(
              (_, error) -> {
                if (error == null) {
                  latencies.recordValue((System.nanoTime() - intendedNanos) / 1_000);
                  acknowledgedCount.increment();
                } else {
                  run.violations()
                      .addViolation(Violations.Kind.FAILED, PinlogException.from(error).toString());
                }
                permits.release();
              });
    }
    permits.acquireUninterruptibly(MAX_IN_FLIGHT_COUNT);
    return latencies.getIntervalHistogram();
  }

  private CompletableFuture<?> sendNextSignal(Consumer<Ticket> closeListener) {
    int rank = sampler.drawIndex(random);
    Ticket ticket = openTicketsByRank.computeIfAbsent(rank, _ -> new Ticket(ticketCount++));
    int signalIndex = ticket.sentCount++;
    if (ticket.sentCount == SIGNALS_PER_WORKFLOW) {
      openTicketsByRank.remove(rank);
    }
    ticket.lastSendNanos = System.nanoTime();
    return sendSignal(ticket.number, signalIndex)
        .thenAccept(
            response -> {
              ticket.responses.set(signalIndex, response);
              if (ticket.acknowledgedCount.incrementAndGet() == SIGNALS_PER_WORKFLOW) {
                closeListener.accept(ticket);
              }
            });
  }
}
