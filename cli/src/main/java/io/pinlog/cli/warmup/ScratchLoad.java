package io.pinlog.cli.warmup;

import static io.pinlog.client.Futures.await;

import com.google.common.io.Resources;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.Payload;
import io.pinlog.client.DeployClient;
import io.pinlog.client.WorkflowClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Sends a scratch cluster what a new leader gets: small and large batches, a hot stream, streams
 * that are not cached, retries and queries. Methods block, and one thread calls them.
 */
final class ScratchLoad {
  private static final int STREAM_COUNT = 8_192;
  private static final int HOT_STREAM_DIVISOR = 4;
  private static final int RARE_REQUEST_INTERVAL = 128;
  private static final int MAX_NOTE_BYTES = 512;

  /** Small batches run the code of each batch often, and large ones that of each step. */
  private static final List<Integer> IN_FLIGHT_COUNTS = List.of(2_048, 64, 512);

  /** The limit grows with the steps sent, so that cold code does not start with a backlog. */
  private static final int INITIAL_IN_FLIGHT_COUNT = 64;

  private static final int STEPS_PER_LEADER = 4_096;

  private static final Duration PHASE_DURATION = Duration.ofMillis(500);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);

  private final ScratchCluster cluster;
  private final WorkflowClient workflows;
  private final SplittableRandom random = new SplittableRandom(0);
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final Semaphore responses = new Semaphore(0);
  private int inFlightCount;
  private long stepCount;
  private long nextSwitchStepCount;

  ScratchLoad(ScratchCluster cluster) {
    this.cluster = cluster;
    workflows = new WorkflowClient(cluster.getClient());
  }

  /** Writes the release of {@code logic} and its members to {@code jar}, and deploys it. */
  static void deployRelease(ScratchCluster cluster, Class<?> logic, Path jar) throws IOException {
    try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(jar))) {
      for (Class<?> member : logic.getNestMembers()) {
        String name = member.getName().replace('.', '/') + ".class";
        output.putNextEntry(new ZipEntry(name));
        Resources.copy(Resources.getResource(member, "/" + name), output);
      }
    }
    await(new DeployClient(cluster.getClient()).deployRelease(jar));
  }

  long getStepCount() {
    return stepCount;
  }

  /**
   * Sends requests for about 1.5 s, during which leadership may move, and returns the size of their
   * payloads. Returns early once {@code ended} is true. Throws if a request has failed.
   */
  long runRound(BooleanSupplier ended) {
    long sentBytes = 0;
    // A slow node that failed over in every round would never finish a step.
    if (stepCount >= nextSwitchStepCount) {
      nextSwitchStepCount = stepCount + STEPS_PER_LEADER;
      cluster.switchLeader();
    }
    for (int maxInFlightCount : IN_FLIGHT_COUNTS) {
      long endNanos = System.nanoTime() + PHASE_DURATION.toNanos();
      while (System.nanoTime() - endNanos < 0 && !ended.getAsBoolean()) {
        if (inFlightCount < Math.min(maxInFlightCount, INITIAL_IN_FLIGHT_COUNT + stepCount / 4)) {
          sentBytes += sendStep();
        } else if (Uninterruptibles.tryAcquireUninterruptibly(responses, POLL_INTERVAL)) {
          inFlightCount -= 1 + responses.drainPermits();
        }
      }
    }
    Throwable error = failure.get();
    if (error != null) {
      throw PinlogException.from(error);
    }
    return sentBytes;
  }

  /** Waits briefly, because gRPC logs a warning for a response whose client has closed. */
  void awaitResponses() {
    var _ = Uninterruptibles.tryAcquireUninterruptibly(responses, inFlightCount, DRAIN_TIMEOUT);
  }

  private int sendStep() {
    int streamIndex =
        random.nextInt(HOT_STREAM_DIVISOR) == 0
            ? 0
            : random.nextInt(1 + random.nextInt(STREAM_COUNT));
    String streamId = "scratch/stream-" + streamIndex;
    String requestId = Long.toString(++stepCount);
    byte[] note = new byte[random.nextInt(MAX_NOTE_BYTES)];
    random.nextBytes(note);
    String json =
        "{\"amount\":"
            + note.length
            + ",\"note\":\""
            + Base64.getUrlEncoder().encodeToString(note)
            + "\"}";
    Payload payload =
        Payload.newBuilder()
            .setType("Add")
            .setSchemaVersion(1)
            .setData(ByteString.copyFromUtf8(json))
            .build();
    CompletableFuture<?> response = workflows.sendSignal(streamId, requestId, payload);
    if (stepCount % RARE_REQUEST_INTERVAL == 0) {
      response =
          response
              .thenCompose(_ -> workflows.sendSignal(streamId, requestId, payload))
              .thenCompose(_ -> workflows.getWorkflow(streamId));
    }
    inFlightCount++;
    var _ =
        response.whenComplete(
            (_, error) -> {
              failure.compareAndSet(null, error);
              responses.release();
            });
    return json.length();
  }
}
