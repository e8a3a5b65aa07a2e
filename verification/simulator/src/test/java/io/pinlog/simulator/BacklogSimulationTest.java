package io.pinlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.pinlog.api.Protocol;
import io.pinlog.api.Slots;
import io.pinlog.api.link.LinkMessage;
import io.pinlog.api.link.LinkReader;
import io.pinlog.api.link.LinkWriter;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.Payload;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SignalRequest;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.WorkflowRequest;
import io.pinlog.client.internal.routing.SendWindow;
import io.pinlog.core.step.StepDriver;
import io.pinlog.core.step.StepHost;
import io.pinlog.core.step.WorkerCall;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The production send window, admission queue and step driver on a model of one core. Admission,
 * each batch and each step cost CPU time, and everything starts five times slower, like a cold JVM.
 */
class BacklogSimulationTest implements StepHost {
  private static final long ADMISSION_NANOS = 30_000;
  private static final long STEP_NANOS = 170_000;
  private static final long BATCH_NANOS = 500_000;
  private static final long COLD_NANOS = 3_000_000_000L;
  private static final long MAX_DURATION_NANOS = 120_000_000_000L;
  private static final int CAPACITY_BYTES = 4 << 20;

  private record Signal(Request request, long getStartNanos) implements SendWindow.Item {
    @Override
    public int getSlot() {
      return request.getSlot();
    }

    @Override
    public int getCostBytes() {
      return Protocol.computeRequestCost(request.getSerializedSize());
    }
  }

  private final StepDriver driver = new StepDriver(this, CAPACITY_BYTES, CAPACITY_BYTES / 8);
  private final Queue<byte[]> workerBatches = new ArrayDeque<>();
  private final LinkWriter output = new LinkWriter();
  private long nowNanos;
  private long backlogCount;
  private long refusalCount;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void backlogDrainsAtAnyLoadBelowNinetyPercent(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<SendWindow<Signal>> clients =
        Stream.generate(SendWindow<Signal>::new).limit(1L << random.nextInt(6)).toList();
    long intervalNanos =
        (long) ((ADMISSION_NANOS + STEP_NANOS) / (seed == 1 ? 0.9 : random.nextDouble(0.3, 0.9)));
    double hotShare = random.nextDouble();
    driver.setAssignment(
        Assignment.newBuilder()
            .addGroups(LedGroup.newBuilder().setGroupId(1).setSlots(Slots.ALL))
            .build());
    driver.setWorkerAvailable(true);

    // The clients have accumulated three seconds of signals during a failover.
    long nextSignalNanos = -3_000_000_000L;
    long signalCount = 0;
    do {
      for (;
          nextSignalNanos <= nowNanos;
          nextSignalNanos += intervalNanos, backlogCount++, signalCount++) {
        String streamId =
            "counter/" + (random.nextDouble() < hotShare ? 0 : random.nextInt(10_000));
        clients
            .get(random.nextInt(clients.size()))
            .addWaitingItem(createSignal(streamId, nextSignalNanos));
      }
      clients.forEach(this::sendSignals);
      driver.flushBatch();
      runWorker();
      assertThat(nowNanos)
          .as("the time with a backlog of %d", backlogCount)
          .isLessThan(MAX_DURATION_NANOS);
    } while (nowNanos < COLD_NANOS || backlogCount > 0);

    assertThat(refusalCount)
        .as("refusals, which cost CPU time without progress")
        .isLessThan(signalCount);
  }

  private void sendSignals(SendWindow<Signal> client) {
    List<WorkerCall> calls = new ArrayList<>();
    for (Signal signal : client.acquireWaitingItems()) {
      useCpu(ADMISSION_NANOS);
      calls.add(
          new WorkerCall(
              signal.request(),
              nowNanos,
              response -> {
                client.releaseItem(signal);
                client.setCreditBytes(
                    StepDriver.computeCreditBytes(CAPACITY_BYTES - driver.getAdmittedBytes()));
                if (response.hasFailure()) {
                  refusalCount++;
                  client.addWaitingItem(signal);
                } else {
                  backlogCount--;
                }
              }));
    }
    driver.admitCalls(calls);
  }

  private void runWorker() {
    useCpu(BATCH_NANOS);
    if (workerBatches.isEmpty()) {
      return;
    }
    for (LinkReader reader = new LinkReader(workerBatches.remove()); reader.hasNext(); ) {
      if (reader.readMessage() == LinkMessage.WORKFLOW_REQUEST) {
        useCpu(STEP_NANOS);
        output.addMessage(
            LinkMessage.ANSWER, reader.getId(), 0, SignalResponse.getDefaultInstance());
        output.addMessage(
            LinkMessage.APPEND,
            reader.getId(),
            reader.getArgument(),
            RequestBatch.getDefaultInstance());
      }
    }
    driver.receiveBatch(ByteString.copyFrom(output.takeBatch()).toByteArray());
  }

  private void useCpu(long warmNanos) {
    nowNanos += nowNanos < COLD_NANOS ? 5 * warmNanos : warmNanos;
  }

  private static Signal createSignal(String streamId, long startNanos) {
    var signal =
        SignalRequest.newBuilder()
            .setStreamId(streamId)
            .setRequestId("r" + startNanos)
            .setPayload(Payload.newBuilder().setType("Add"));
    return new Signal(
        Request.newBuilder()
            .setSlot(Slots.computeSlot(streamId))
            .setWorkflow(WorkflowRequest.newBuilder().setSignal(signal))
            .build(),
        startNanos);
  }

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public void runOnDriver(Runnable task) {
    task.run();
  }

  @Override
  public void requestFlush(boolean urgent) {}

  @Override
  public void sendBatch(ByteBuffer batch) {
    workerBatches.add(ByteString.copyFrom(batch).toByteArray());
  }

  @Override
  public CompletableFuture<List<Response>> executeAppends(
      int groupId, ByteString appends, int count) {
    return CompletableFuture.completedFuture(
        Collections.nCopies(count, Response.getDefaultInstance()));
  }

  @Override
  public List<CompletableFuture<Response>> executeRequests(int groupId, List<Request> requests) {
    throw new AssertionError("The model's worker sends only appends");
  }

  @Override
  public Response createNotLeaderResponse(int slot, int groupId) {
    throw new AssertionError("The node leads every slot");
  }

  @Override
  public String findApplication(int groupId, String streamType) {
    return streamType;
  }

  @Override
  public void recordStage(Stage stage, long durationNanos) {}
}
