package io.pinlog.core.step;

import com.google.protobuf.ByteString;
import com.google.protobuf.Int64Value;
import com.google.protobuf.StringValue;
import io.pinlog.api.Failures;
import io.pinlog.api.Slots;
import io.pinlog.api.StreamIds;
import io.pinlog.api.link.LinkMessage;
import io.pinlog.api.link.LinkReader;
import io.pinlog.api.link.LinkWriter;
import io.pinlog.api.v1.AppendRequest;
import io.pinlog.api.v1.AppendResponse;
import io.pinlog.api.v1.Assignment;
import io.pinlog.api.v1.Empty;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.api.v1.LedGroup;
import io.pinlog.api.v1.ReplayCounts;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.Response;
import io.pinlog.api.v1.SignalResponse;
import io.pinlog.api.v1.WorkflowResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Drives the steps of one node: it admits requests, sends them to the worker in batches, proposes
 * the records that come back, and answers their clients.
 *
 * <p>An answer is speculative until its append is a new commit. Any other outcome, a duplicate
 * included, goes to the worker instead, which discards the stream's uncommitted state and executes
 * or refuses the requests again. The replicated state machine checks request ID, epoch and
 * position, so the driver cannot weaken fencing. Not thread-safe; see {@link StepHost#runOnDriver}.
 */
public final class StepDriver {
  /** How long a request waits for an absent worker, while the node leads its group. */
  private static final long MAX_HOLD_NANOS = 3_000_000_000L;

  /** A longer batch would only delay the worker's start. */
  private static final int MAX_BATCH_BYTES = 128 << 10;

  private static final long MIN_CREDIT_BYTES = 64 << 10;
  private static final int MAX_PROPOSAL_BYTES = 1 << 20;
  private static final Response GROUP_REVOKED =
      Failures.createResponse(
          ErrorCode.UNAVAILABLE, "Leadership ended before the worker responded");
  private static final Response WORKER_UNAVAILABLE =
      Failures.createResponse(ErrorCode.UNAVAILABLE, "The leader's worker is not responding");
  private static final Response EXPIRED =
      Failures.createResponse(
          ErrorCode.OVERLOADED, "The node's backlog is longer than the request's timeout_ms");

  private static final Response HEAD_OUTDATED =
      Failures.createResponse(ErrorCode.WRONG_POSITION, "The stream's head was not confirmed");

  private record Answer(long callId, Response response) {}

  private record Append(long id, List<Answer> answers) {}

  /** What one batch from the worker asks of one group. */
  private static final class GroupWork {
    List<Append> appends = new ArrayList<>();
    final List<ByteString> appendBodies = new ArrayList<>();
    int appendBytes;
    final HeadChecks<Append> checks = new HeadChecks<>();
    final List<Request> requests = new ArrayList<>();
    final List<Long> requestIds = new ArrayList<>();
  }

  private final StepHost host;
  private final AdmissionQueue queue;
  private final PartitionAcquirer acquirer;
  private final Consumer<WorkerCall> refusalHandler;
  private final LinkWriter output = new LinkWriter();
  private final Map<Long, WorkerCall> dispatchedCalls = new HashMap<>();
  // Deploys and the like never wait behind workflow requests.
  private final List<WorkerCall> extensionCalls = new ArrayList<>();
  private Assignment assignment = Assignment.getDefaultInstance();
  private boolean assignmentChanged;
  private boolean workerAvailable;
  private long lastCallId;
  private int pendingLoadCount;

  /** A client waits for something that the worker has sent since the last proposal. */
  private boolean isAwaited;

  // A worker numbers its requests from 1, so it must never get its predecessor's responses.
  private int workerNumber;

  /**
   * Creates a driver without a worker.
   *
   * @param capacityBytes the cost of all admitted workflow requests
   * @param windowBytes the cost of those that the worker has
   */
  public StepDriver(StepHost host, long capacityBytes, long windowBytes) {
    this.host = host;
    acquirer =
        new PartitionAcquirer(
            host,
            acquisition -> {
              output.addMessage(LinkMessage.ACQUISITION, 0, 0, acquisition);
              host.requestFlush(true);
            });
    queue = new AdmissionQueue(capacityBytes, windowBytes);
    Response overloaded =
        Failures.createResponse(
            ErrorCode.OVERLOADED,
            "The node's admission queue has reached its limit of %d bytes"
                .formatted(capacityBytes));
    refusalHandler = call -> call.callback.accept(overloaded);
  }

  /** Each client gets half of the free space, so that any number of them together leave some. */
  public static long computeCreditBytes(long freeBytes) {
    return Math.max(MIN_CREDIT_BYTES, freeBytes / 2);
  }

  public long getAdmittedBytes() {
    return queue.getAdmittedBytes();
  }

  /** See {@link AdmissionQueue#sampleMaxStreamBytes}. */
  public long sampleMaxStreamBytes() {
    return queue.sampleMaxStreamBytes();
  }

  public int getDispatchedCount() {
    return dispatchedCalls.size();
  }

  /** See {@link AdmissionQueue#getDelayNanos}. */
  public long getDelayNanos() {
    return queue.getDelayNanos(host.getNanoTime());
  }

  /** Sets the groups that the node leads. The queued requests of other groups are redirected. */
  public void setAssignment(Assignment next) {
    assignment = next;
    assignmentChanged = true;
    removeWaitingCalls(this::isRevoked).forEach(this::redirectCall);
    host.requestFlush(true);
  }

  /** Starts the conversation with a new worker process, which is not available yet. */
  public void replaceWorker() {
    setWorkerAvailable(false);
    workerNumber++;
    pendingLoadCount = 0;
    acquirer.forgetWorker();
    output.truncateTo(0);
    assignmentChanged = true;
  }

  /** A worker that becomes unavailable may still execute the requests that it has. */
  public void setWorkerAvailable(boolean available) {
    workerAvailable = available;
    if (available) {
      host.requestFlush(true);
    } else {
      failDispatchedCalls(_ -> true, WORKER_UNAVAILABLE);
    }
  }

  public void admitCalls(List<WorkerCall> calls) {
    String streamPrefix = "";
    String application = "";
    for (WorkerCall call : calls) {
      int groupId = findGroupId(call);
      if (groupId < 0 && call.needsLeader) {
        redirectCall(call);
      } else if (call.isWorkflow()) {
        if (streamPrefix.isEmpty() || !call.streamId.startsWith(streamPrefix)) {
          String streamType = StreamIds.getType(call.streamId);
          streamPrefix = streamType + "/";
          application = host.findApplication(groupId, streamType);
        }
        queue.addCall(call, application, refusalHandler);
      } else {
        extensionCalls.add(call);
      }
    }
    host.requestFlush(!extensionCalls.isEmpty());
  }

  /** Refuses the queued requests that cannot wait longer. Must be called periodically. */
  public void expireCalls() {
    long nowNanos = host.getNanoTime();
    removeWaitingCalls(
            call ->
                nowNanos - call.deadlineNanos >= 0
                    || (!workerAvailable && nowNanos - call.arrivalNanos > MAX_HOLD_NANOS))
        .forEach(call -> call.callback.accept(workerAvailable ? EXPIRED : WORKER_UNAVAILABLE));
    if (queue.getAdmittedBytes() > 0) {
      // Blocked requests may have left the window.
      host.requestFlush(false);
    }
  }

  /** The worker of an isolated node cannot reach the new leader, but its clients may. */
  public void failRevokedCalls() {
    failDispatchedCalls(this::isRevoked, GROUP_REVOKED);
  }

  /** Sends all but the queued workflow requests. */
  public void flushMessages() {
    if (workerAvailable) {
      addControlMessages();
      sendOutput();
    }
  }

  private void sendOutput() {
    if (output.getByteCount() > 0) {
      host.sendBatch(output.takeBatch());
    }
  }

  private void addControlMessages() {
    if (assignmentChanged) {
      assignmentChanged = false;
      output.addMessage(LinkMessage.ASSIGNMENT, 0, 0, assignment);
      acquirer.setAssignment(assignment);
    }
    for (WorkerCall call : extensionCalls) {
      dispatchedCalls.put(++lastCallId, call);
      output.addMessage(LinkMessage.EXTENSION_REQUEST, lastCallId, 0, call.takeBody());
    }
    extensionCalls.clear();
  }

  /** Sends the outcomes so far, and the requests that fit the window. Returns the request count. */
  public int flushBatch() {
    if (!workerAvailable) {
      return 0;
    }
    addControlMessages();
    long nowNanos = host.getNanoTime();
    int callCount = 0;
    for (WorkerCall call = queue.pollCall(nowNanos);
        call != null;
        call = queue.pollCall(nowNanos)) {
      if (queue.isTooLate(call, nowNanos)) {
        queue.finishCall(call);
        call.callback.accept(EXPIRED);
        continue;
      }
      if (callCount++ == 0) {
        long delayNanos = nowNanos - call.arrivalNanos;
        host.recordStage(StepHost.Stage.QUEUE, delayNanos);
        output.addMessage(
            LinkMessage.QUEUE_DELAY, host.getCpuPercent(), delayNanos, Empty.getDefaultInstance());
      }
      dispatchedCalls.put(++lastCallId, call);
      output.addMessage(LinkMessage.WORKFLOW_REQUEST, lastCallId, call.slot, call.takeBody());
      if (output.getByteCount() >= MAX_BATCH_BYTES) {
        host.sendBatch(output.takeBatch());
      }
    }
    sendOutput();
    return callCount;
  }

  /** Handles a batch from the worker. After an exception, the worker must be replaced. */
  public void receiveBatch(byte[] batch) {
    Map<Integer, GroupWork> workByGroupId = new TreeMap<>();
    List<Answer> answers = new ArrayList<>();
    for (LinkReader reader = new LinkReader(batch); reader.hasNext(); ) {
      LinkMessage kind = reader.readMessage();
      switch (kind) {
        case OWNER -> acquirer.setOwner(reader.parseBody(StringValue.parser()).getValue());
        case RESPONSE -> finishCall(reader.getId(), reader.parseBody(Response.parser()));
        case ANSWER ->
            answers.add(
                new Answer(reader.getId(), wrapSignal(reader.parseBody(SignalResponse.parser()))));
        case GUARDED_RESPONSE ->
            answers.add(new Answer(reader.getId(), reader.parseBody(Response.parser())));
        case REPEATED_RESPONSE ->
            answers.add(new Answer(reader.getId(), answers.getLast().response()));
        case HEAD_CHECK -> {
          isAwaited |= !answers.isEmpty();
          addCheck(new Append(reader.getId(), List.copyOf(answers)), reader, workByGroupId);
          answers.clear();
        }
        case APPEND -> {
          isAwaited |= !answers.isEmpty();
          addAppend(new Append(reader.getId(), List.copyOf(answers)), reader, workByGroupId);
          answers.clear();
        }
        case STORE_REQUEST ->
            addRequest(reader.getId(), reader.parseBody(Request.parser()), workByGroupId);
        case REPLICA_QUERY -> queryReplica(reader.getId(), reader.parseBody(Request.parser()));
        case REPLAY_COUNTS -> host.recordReplayCounts(reader.parseBody(ReplayCounts.parser()));
        case PREPARATION_END -> host.recordPreparationEnd();
        case STANDBY_ROUND ->
            host.recordStandbyRound(
                (int) reader.getId(), reader.parseBody(Int64Value.parser()).getValue());
        default ->
            throw new IllegalStateException("Expected a message for the store, found " + kind);
      }
    }
    workByGroupId.forEach(
        (groupId, work) -> {
          proposeAppends(groupId, work);
          checkHeads(groupId, work.checks);
          executeRequests(groupId, work);
        });
    // The steps that wait for a load join the round, which would otherwise propose twice.
    if (pendingLoadCount == 0) {
      host.finishExecution(isAwaited);
      isAwaited = false;
    }
  }

  private static Response wrapSignal(SignalResponse signal) {
    return Response.newBuilder()
        .setWorkflow(WorkflowResponse.newBuilder().setSignal(signal))
        .build();
  }

  private void addCheck(Append check, LinkReader reader, Map<Integer, GroupWork> workByGroupId) {
    int slot = (int) reader.getArgument();
    int groupId = findGroupId(slot, 0);
    if (groupId < 0) {
      sendStoreResponse(check.id(), HEAD_OUTDATED);
    } else {
      workByGroupId
          .computeIfAbsent(groupId, _ -> new GroupWork())
          .checks
          .addCheck(check, slot, reader.parseBody(AppendRequest.parser()));
    }
  }

  private void checkHeads(int groupId, HeadChecks<Append> checks) {
    if (!checks.isEmpty()) {
      continueAfter(
          checks.startReads(reads -> host.executeRequests(groupId, reads)),
          _ -> {
            checks.visitResults(
                (check, isConfirmed) ->
                    finishAppend(
                        check, isConfirmed ? Response.getDefaultInstance() : HEAD_OUTDATED));
            host.requestFlush(false);
          });
    }
  }

  private void addAppend(Append append, LinkReader reader, Map<Integer, GroupWork> workByGroupId) {
    int slot = (int) reader.getArgument();
    int groupId = findGroupId(slot, 0);
    if (groupId < 0) {
      sendStoreResponse(append.id(), host.createNotLeaderResponse(slot, 0));
      return;
    }
    GroupWork work = workByGroupId.computeIfAbsent(groupId, _ -> new GroupWork());
    ByteString body = reader.getBody();
    if (work.appendBytes + body.size() > MAX_PROPOSAL_BYTES) {
      proposeAppends(groupId, work);
    }
    work.appends.add(append);
    work.appendBodies.add(body);
    work.appendBytes += body.size();
  }

  private void addRequest(long id, Request request, Map<Integer, GroupWork> workByGroupId) {
    int slot = request.hasSlot() ? request.getSlot() : -1;
    int groupId = findGroupId(slot, request.getGroupId());
    if (groupId < 0) {
      sendStoreResponse(id, host.createNotLeaderResponse(slot, request.getGroupId()));
      return;
    }
    GroupWork work = workByGroupId.computeIfAbsent(groupId, _ -> new GroupWork());
    work.requests.add(request);
    work.requestIds.add(id);
  }

  private void queryReplica(long id, Request query) {
    continueAfter(
        host.executeWithoutBarrier(query.getGroupId(), query),
        response -> sendStoreResponse(id, response));
  }

  private void proposeAppends(int groupId, GroupWork work) {
    List<Append> appends = work.appends;
    if (appends.isEmpty()) {
      return;
    }
    long startNanos = host.getNanoTime();
    List<Answer> answers = appends.getFirst().answers();
    WorkerCall sample = answers.isEmpty() ? null : dispatchedCalls.get(answers.getFirst().callId());
    if (sample != null) {
      host.recordStage(StepHost.Stage.WORKER, startNanos - sample.dispatchNanos);
    }
    // Concatenated protobuf messages parse as their merge.
    continueAfter(
        host.executeAppends(groupId, ByteString.copyFrom(work.appendBodies), appends.size()),
        responses -> {
          host.recordStage(StepHost.Stage.COMMIT, host.getNanoTime() - startNanos);
          for (int index = 0; index < appends.size(); index++) {
            finishAppend(appends.get(index), responses.get(index));
          }
          host.requestFlush(false);
        });
    work.appends = new ArrayList<>();
    work.appendBodies.clear();
    work.appendBytes = 0;
  }

  private void finishAppend(Append append, Response response) {
    AppendResponse result = response.getStore().getAppend();
    if (response.hasFailure() || result.getDuplicate()) {
      sendStoreResponse(append.id(), response);
      return;
    }
    output.addMessage(
        LinkMessage.COMMITTED, append.id(), result.getLogIndex(), Empty.getDefaultInstance());
    for (Answer answer : append.answers()) {
      answerCall(answer.callId(), answer.response());
    }
  }

  private void executeRequests(int groupId, GroupWork work) {
    if (work.requests.isEmpty()) {
      return;
    }
    List<CompletableFuture<Response>> responses = host.executeRequests(groupId, work.requests);
    for (int index = 0; index < responses.size(); index++) {
      long id = work.requestIds.get(index);
      boolean isLoad = work.requests.get(index).getStoreQuery().getLoadStream().getSpeculative();
      pendingLoadCount += isLoad ? 1 : 0;
      continueAfter(
          responses.get(index),
          response -> {
            output.addMessage(LinkMessage.STORE_RESPONSE, id, 0, response);
            pendingLoadCount -= isLoad ? 1 : 0;
            host.requestFlush(isLoad);
          });
    }
  }

  private <T> void continueAfter(CompletableFuture<T> result, Consumer<T> continuation) {
    int requester = workerNumber;
    var _ =
        result.thenAccept(
            value ->
                host.runOnDriver(
                    () -> {
                      if (requester == workerNumber) {
                        continuation.accept(value);
                      }
                    }));
  }

  private void sendStoreResponse(long id, Response response) {
    output.addMessage(LinkMessage.STORE_RESPONSE, id, 0, response);
    host.requestFlush(true);
  }

  private void finishCall(long callId, Response response) {
    answerCall(callId, response);
    host.requestFlush(false);
  }

  /** Ignores a call that has already been failed. */
  private void answerCall(long callId, Response response) {
    WorkerCall call = dispatchedCalls.remove(callId);
    if (call != null) {
      if (call.isWorkflow()) {
        long nowNanos = host.getNanoTime();
        queue.recordAnswer(call, nowNanos);
        if (!response.hasFailure()) {
          queue.recordSuccess(call, nowNanos);
        }
        queue.finishCall(call);
      }
      if (response.getFailure().getCode() == ErrorCode.NOT_LEADER) {
        redirectCall(call);
      } else {
        call.callback.accept(response);
      }
    }
  }

  private void redirectCall(WorkerCall call) {
    call.callback.accept(host.createNotLeaderResponse(call.slot, call.groupId));
  }

  private void failDispatchedCalls(Predicate<WorkerCall> filter, Response failure) {
    dispatchedCalls.entrySet().stream()
        .filter(entry -> filter.test(entry.getValue()))
        .map(Map.Entry::getKey)
        .sorted()
        .toList()
        .forEach(callId -> finishCall(callId, failure));
  }

  private List<WorkerCall> removeWaitingCalls(Predicate<WorkerCall> filter) {
    List<WorkerCall> removed = queue.removeWaitingCalls(filter);
    extensionCalls.removeIf(call -> filter.test(call) && removed.add(call));
    return removed;
  }

  private boolean isRevoked(WorkerCall call) {
    return call.needsLeader && findGroupId(call) < 0;
  }

  private int findGroupId(WorkerCall call) {
    return findGroupId(call.slot, call.groupId);
  }

  /** Returns -1 unless the node leads {@code slot} or, if that is negative, {@code groupId}. */
  private int findGroupId(int slot, int groupId) {
    for (int index = 0; index < assignment.getGroupsCount(); index++) {
      LedGroup group = assignment.getGroups(index);
      if (slot >= 0 ? Slots.containsSlot(group.getSlots(), slot) : group.getGroupId() == groupId) {
        return group.getGroupId();
      }
    }
    return -1;
  }
}
