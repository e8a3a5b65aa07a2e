package io.pinlog.simulator.load;

import com.google.protobuf.ByteString;
import io.pinlog.api.link.LinkMessage;
import io.pinlog.api.link.LinkReader;
import io.pinlog.api.link.LinkWriter;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.Failure;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.RequestBatch;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.WorkflowRequest;
import io.pinlog.core.step.StepDriver;
import io.pinlog.core.step.StepHost;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** The production {@link StepDriver} of one process, with a worker that only uses CPU time. */
final class ModelStepHost implements StepHost {
  /** About ten seconds of steps, of which the worker gets a 64th. */
  private static final int CAPACITY_BYTES = 4 << 20;

  private static final int WINDOW_BYTES = CAPACITY_BYTES / 64;
  private static final long LINGER_MS = 20;

  private record Step(long callId, int slot, String streamId) {}

  final StepDriver driver = new StepDriver(this, CAPACITY_BYTES, WINDOW_BYTES);
  private final ModelNode node;
  private final ModelCluster cluster;
  private final Queue<Step> steps = new ArrayDeque<>();
  private final LinkWriter output = new LinkWriter();
  private long nextBatchMs;

  ModelStepHost(ModelNode node, ModelCluster cluster) {
    this.node = node;
    this.cluster = cluster;
    driver.setWorkerAvailable(true);
  }

  long computeCreditBytes() {
    return StepDriver.computeCreditBytes(CAPACITY_BYTES - driver.getAdmittedBytes());
  }

  /** Uses the rest of the tick. A batch starts when the previous one has ended. */
  void runWorker() {
    while (node.cpu.getBudget() > 0) {
      if (steps.isEmpty() && cluster.getTimeMillis() >= nextBatchMs) {
        driver.flushBatch();
      }
      Step step = steps.poll();
      if (step == null) {
        return;
      }
      if (node.executeStep(step.slot(), step.streamId())) {
        output.addMessage(
            LinkMessage.ANSWER, step.callId(), 0, SignalResponse.getDefaultInstance());
        output.addMessage(
            LinkMessage.APPEND, step.callId(), step.slot(), RequestBatch.getDefaultInstance());
      } else {
        output.addMessage(
            LinkMessage.RESPONSE, step.callId(), 0, createNotLeaderResponse(step.slot(), 0));
      }
      driver.receiveBatch(ByteString.copyFrom(output.takeBatch()).toByteArray());
    }
  }

  @Override
  public void sendBatch(ByteBuffer batch) {
    for (var reader = new LinkReader(ByteString.copyFrom(batch).toByteArray());
        reader.hasNext(); ) {
      if (reader.readMessage() == LinkMessage.WORKFLOW_REQUEST) {
        String streamId = reader.parseBody(WorkflowRequest.parser()).getSignal().getStreamId();
        steps.add(new Step(reader.getId(), (int) reader.getArgument(), streamId));
      }
    }
    if (!steps.isEmpty()) {
      node.cpu.useLeaderTime(CpuModel.BATCH_COST);
      nextBatchMs = cluster.getTimeMillis() + LINGER_MS;
    }
  }

  @Override
  public long getNanoTime() {
    return cluster.getTimeMillis() * 1_000_000;
  }

  @Override
  public void runOnDriver(Runnable task) {
    task.run();
  }

  @Override
  public void requestFlush(boolean urgent) {}

  @Override
  public CompletableFuture<List<Response>> executeAppends(
      int groupId, ByteString appends, int count) {
    return CompletableFuture.completedFuture(
        Collections.nCopies(count, Response.getDefaultInstance()));
  }

  @Override
  public List<CompletableFuture<Response>> executeRequests(int groupId, List<Request> requests) {
    throw new IllegalStateException("The model's worker sends only appends");
  }

  @Override
  public Response createNotLeaderResponse(int slot, int groupId) {
    cluster.coverage.incrementCount(LoadPath.REQUEST_REDIRECTED);
    long leaderId = cluster.getPartition(slot).leaderId;
    return Response.newBuilder()
        .setFailure(
            Failure.newBuilder()
                .setCode(ErrorCode.NOT_LEADER)
                .setLeaderAddress(leaderId == 0 ? "" : cluster.getNode(leaderId).address))
        .build();
  }

  @Override
  public String findApplication(int groupId, String streamType) {
    return streamType;
  }

  @Override
  public void recordStage(Stage stage, long durationNanos) {}
}
