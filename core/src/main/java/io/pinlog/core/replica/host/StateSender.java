package io.pinlog.core.replica.host;

import io.pinlog.core.replica.StateExport;
import io.pinlog.raft.Leader;
import io.pinlog.raft.Message;
import io.pinlog.raft.Message.StateAck;
import io.pinlog.raft.Message.StateChunk;
import io.pinlog.raft.Message.StateOffer;
import io.pinlog.raft.Message.StateResume;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends one export to one incarnation of a follower, with a go-back-N window of chunks. */
final class StateSender {
  private static final int WINDOW_CHUNKS = 4;

  private final Group group;
  private final long peerId;
  private final StateOffer offer;
  private final long term;
  private final long startMs;

  /** The unacknowledged messages: first only the offer, then chunks. */
  private final List<Message.Body> window = new ArrayList<>();

  private int sentCount;
  private long acknowledgedSequence = -1;
  private long progressMs;
  private long sendMs;
  private boolean reading;
  private boolean exhausted;
  private boolean closedByReceiver;

  /** Confined to the group's executor. */
  private @Nullable StateExport export;

  StateSender(Group group, long peerId, long transferId) {
    this.group = group;
    this.peerId = peerId;
    term = group.node.getTerm();
    startMs = group.host.timeMs;
    progressMs = startMs;
    // The executor is serial, so the export sees exactly the entries dispatched so far.
    offer =
        new StateOffer(
            transferId,
            group.node.getPeerNonce(peerId),
            group.log.createCheckpoint(group.dispatchedIndex));
    window.add(offer);
    group.runOnExecutor(() -> export = group.stateMachine.exportState());
  }

  long getPeerId() {
    return peerId;
  }

  long getIndex() {
    return offer.checkpoint().index();
  }

  long getElapsedMs() {
    return group.host.timeMs - startMs;
  }

  boolean isFinished() {
    return closedByReceiver
        || group.node.getLeader() == null
        || group.node.getTerm() != term
        || group.node.getPeerNonce(peerId) != offer.recipientNonce()
        || group.host.timeMs - progressMs > group.host.options.stateTransferTimeoutMs();
  }

  /** Returns whether the receiver has accepted the offer, but not all chunks. */
  boolean isRefused() {
    return closedByReceiver && acknowledgedSequence >= 0 && !exhausted;
  }

  void onResume(StateResume resume) {
    if (resume.transferId() == offer.transferId() && acknowledgedSequence < 0) {
      group.runOnExecutor(
          () -> {
            if (export != null) {
              export.resumeFrom(resume.resumePoint());
            }
          });
      onAck(new StateAck(offer.transferId(), 0));
    }
  }

  void onAck(StateAck ack) {
    if (ack.transferId() != offer.transferId()) {
      return;
    }
    closedByReceiver |= ack.sequence() == StateAck.CLOSED;
    while (acknowledgedSequence < ack.sequence() && !window.isEmpty()) {
      acknowledgedSequence++;
      window.removeFirst();
      sentCount = Math.max(0, sentCount - 1);
      progressMs = group.host.timeMs;
    }
  }

  void sendChunks() {
    long now = group.host.timeMs;
    if (now - Math.max(sendMs, progressMs) > group.host.options.raft().minElectionMs()) {
      sentCount = 0;
    }
    while (sentCount < window.size() && group.isWritable(peerId)) {
      group.node.sendMessage(peerId, window.get(sentCount++));
      sendMs = now;
    }
    if (acknowledgedSequence >= 0
        && !reading
        && !exhausted
        && window.size() < WINDOW_CHUNKS
        && isReadAllowed()) {
      reading = true;
      group.runOnExecutor(
          () -> {
            if (export != null) {
              byte[] data = export.readChunk();
              group.runOnLoop(() -> addChunk(data));
            }
          });
    }
  }

  void closeExport() {
    group.runOnExecutor(
        () -> {
          if (export != null) {
            export.close();
          }
        });
  }

  /**
   * A repair has no rate limit. A move that shares the limit with others still sends often enough
   * to avoid its timeout.
   */
  private boolean isReadAllowed() {
    HostContext host = group.host;
    return host.moveRateLimiter.isSendAllowed(host.timeMs)
        || !isMove()
        || host.timeMs - progressMs > host.options.stateTransferTimeoutMs() / 4;
  }

  private boolean isMove() {
    Leader leader = group.node.getLeader();
    return leader != null
        && group.log.getConfiguration().voters().stream().allMatch(leader::isCaughtUp);
  }

  private void addChunk(byte @Nullable [] data) {
    if (data != null && isMove()) {
      group.host.moveRateLimiter.recordSend(data.length, group.host.timeMs);
    }
    reading = false;
    exhausted = data == null;
    window.add(
        new StateChunk(
            offer.transferId(),
            acknowledgedSequence + window.size() + 1,
            exhausted,
            data == null ? new byte[0] : data));
  }
}
