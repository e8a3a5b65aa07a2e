package io.pinlog.core.replica.host;

import io.pinlog.core.replica.ReplicaException;
import io.pinlog.core.replica.ReplicaException.Reason;
import io.pinlog.raft.Entry;
import io.pinlog.raft.Leader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Admits proposals and read barriers from any thread, and tracks them until they complete. */
final class RequestQueue<R> {
  private static final int REQUEST_OVERHEAD_BYTES = 256;

  /** A command, with its index and term once it is appended. */
  static final class Proposal<R> {
    final CompletableFuture<R> future = new CompletableFuture<>();
    private final byte[] command;
    private long index;
    private long term;

    private Proposal(byte[] command) {
      this.command = command;
    }
  }

  /** Reads that share one confirmation of leadership. */
  private record ReadBatch(
      long term, long sequence, long index, List<CompletableFuture<Long>> futures) {}

  private final Group group;
  private final AtomicLong pendingBytes = new AtomicLong();
  private final AtomicBoolean drainScheduled = new AtomicBoolean();
  private final Queue<Proposal<R>> newProposals = new ConcurrentLinkedQueue<>();
  private final Queue<CompletableFuture<Long>> newReads = new ConcurrentLinkedQueue<>();
  private final Deque<Proposal<R>> appendedProposals = new ArrayDeque<>();
  private final Deque<ReadBatch> readBatches = new ArrayDeque<>();
  private long lastLeaderMs;

  RequestQueue(Group group) {
    this.group = group;
  }

  CompletableFuture<R> submitProposal(byte[] command) {
    if (command.length > Entry.MAX_DATA_BYTES) {
      return CompletableFuture.failedFuture(
          new ReplicaException(
              Reason.INVALID_REQUEST,
              0,
              "Expected a command of at most %d bytes, found %d"
                  .formatted(Entry.MAX_DATA_BYTES, command.length)));
    }
    Proposal<R> proposal = new Proposal<>(command);
    admitRequest(newProposals, proposal, proposal.future, command.length);
    return proposal.future;
  }

  CompletableFuture<Long> submitRead() {
    CompletableFuture<Long> future = new CompletableFuture<>();
    admitRequest(newReads, future, future, 0);
    return future;
  }

  /** Appends new proposals, and starts, completes or fails reads. */
  void processRequests() {
    Leader leader = group.node.getLeader();
    while (!readBatches.isEmpty()
        && (leader == null || readBatches.getFirst().term() != group.node.getTerm())) {
      readBatches.removeFirst().futures().forEach(this::refuseRequest);
    }
    if (leader == null) {
      // After a transfer, a short wait yields a leader hint and decides the appended proposals.
      boolean recentlyLed =
          group.host.timeMs - lastLeaderMs <= 2L * group.host.options.raft().heartbeatMs();
      if (!recentlyLed || group.node.getLeaderId() != 0) {
        refuseNewRequests();
      }
      if (!recentlyLed) {
        abandonProposalsAfter(
            group.node.isStateRequired() || group.importing ? 0 : group.log.getCommitIndex());
      }
      return;
    }
    lastLeaderMs = group.host.timeMs;
    if (group.node.isStateRequired()) {
      refuseNewRequests();
      return;
    }
    if (!newProposals.isEmpty() && leader.getTransferTargetId() == 0 && !isCacheFull()) {
      appendProposals(leader);
    }
    if (!newReads.isEmpty()) {
      List<CompletableFuture<Long>> futures = drainQueue(newReads);
      readBatches.add(
          new ReadBatch(
              group.node.getTerm(), leader.requestConfirmation(), leader.getReadIndex(), futures));
    }
    while (!readBatches.isEmpty()
        && readBatches.getFirst().index() <= group.node.getAppliedIndex()
        && readBatches.getFirst().sequence() <= leader.getConfirmedSequence()) {
      ReadBatch batch = readBatches.removeFirst();
      batch.futures().forEach(future -> future.complete(batch.index()));
    }
  }

  /** Returns the proposal that became the committed {@code entry}, if it was made on this node. */
  @Nullable Proposal<R> takeProposal(Entry entry) {
    while (!appendedProposals.isEmpty() && appendedProposals.getFirst().index <= entry.index()) {
      Proposal<R> proposal = appendedProposals.removeFirst();
      if (proposal.index < entry.index()) {
        abandonProposal(proposal);
      } else if (proposal.term == entry.term()) {
        return proposal;
      } else {
        refuseRequest(proposal.future);
      }
    }
    return null;
  }

  /** Fails every request after the group was closed. */
  void failRequests() {
    refuseNewRequests();
    abandonProposalsAfter(0);
    drainQueue(readBatches).forEach(batch -> batch.futures().forEach(this::refuseRequest));
  }

  /** Fails an appended proposal whose result will not be available. Thread-safe. */
  void abandonProposal(Proposal<R> proposal) {
    proposal.future.completeExceptionally(
        new ReplicaException(
            Reason.OUTCOME_UNKNOWN,
            0,
            "Group %d: leadership ended before entry %d of term %d was applied"
                .formatted(group.groupId, proposal.index, proposal.term)));
  }

  /** Followers can commit while the local disk stalls, and unsynced entries cannot be evicted. */
  private boolean isCacheFull() {
    return group.log.getCachedBytes() > group.host.options.maxCacheBytes();
  }

  private <T> void admitRequest(
      Queue<T> queue, T request, CompletableFuture<?> future, int payloadBytes) {
    HostContext host = group.host;
    long limitBytes = host.options.maxPendingBytes();
    if (host.pendingBytes.get() >= limitBytes || pendingBytes.get() >= limitBytes / 4) {
      future.completeExceptionally(
          new ReplicaException(
              Reason.OVERLOADED,
              0,
              "Group "
                  + group.groupId
                  + " has "
                  + pendingBytes
                  + " bytes of pending requests, and its node has "
                  + host.pendingBytes));
      return;
    }
    int sizeBytes = payloadBytes + REQUEST_OVERHEAD_BYTES;
    addPendingBytes(sizeBytes);
    future.whenComplete((_, _) -> addPendingBytes(-sizeBytes));
    queue.add(request);
    if (group.isClosed()) {
      refuseNewRequests();
    } else if (drainScheduled.compareAndSet(false, true)) {
      group.runOnLoop(() -> drainScheduled.set(false));
    }
  }

  private void addPendingBytes(int sizeBytes) {
    pendingBytes.addAndGet(sizeBytes);
    group.host.pendingBytes.addAndGet(sizeBytes);
  }

  private void appendProposals(Leader leader) {
    List<Proposal<R>> proposals = drainQueue(newProposals);
    List<byte[]> commands = new ArrayList<>(proposals.size());
    proposals.forEach(proposal -> commands.add(proposal.command));
    long index = leader.appendCommands(commands);
    abandonProposalsAfter(index - 1);
    for (Proposal<R> proposal : proposals) {
      proposal.index = index++;
      proposal.term = group.node.getTerm();
      appendedProposals.add(proposal);
    }
  }

  private void abandonProposalsAfter(long index) {
    while (!appendedProposals.isEmpty() && appendedProposals.getLast().index > index) {
      abandonProposal(appendedProposals.removeLast());
    }
  }

  private void refuseNewRequests() {
    if (!newProposals.isEmpty() || !newReads.isEmpty()) {
      drainQueue(newProposals).forEach(proposal -> refuseRequest(proposal.future));
      drainQueue(newReads).forEach(this::refuseRequest);
    }
  }

  private void refuseRequest(CompletableFuture<?> future) {
    future.completeExceptionally(group.createNotLeaderException());
  }

  private static <T> List<T> drainQueue(Queue<T> queue) {
    List<T> elements = new ArrayList<>();
    for (T element = queue.poll(); element != null; element = queue.poll()) {
      elements.add(element);
    }
    return elements;
  }
}
