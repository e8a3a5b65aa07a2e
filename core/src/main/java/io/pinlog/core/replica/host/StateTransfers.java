package io.pinlog.core.replica.host;

import io.pinlog.core.replica.ReplicaEvent;
import io.pinlog.raft.Message;
import io.pinlog.raft.Message.StateAck;
import io.pinlog.raft.Message.StateChunk;
import io.pinlog.raft.Message.StateOffer;
import io.pinlog.raft.Message.StateResume;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The state transfers of one group: at most one export per peer, and at most one import. */
final class StateTransfers {
  /** A receiver that ends a transfer early usually lacks disk space. */
  private static final long RETRY_DELAY_MS = 2_000;

  private final Group group;
  private final HostContext host;
  private final Map<Long, StateSender> senders = new LinkedHashMap<>();
  private @Nullable StateReceiver lastReceiver;
  private long lastTransferId;
  private long refusingPeerId;
  private long retryMs;

  /** After an export, the log is retained from its index for a while, so the peer can catch up. */
  private long retainedIndex;

  private long retainUntilMs;

  StateTransfers(Group group) {
    this.group = group;
    host = group.host;
  }

  /** Handles a message of the current term, if it belongs to a state transfer. */
  void onMessage(long senderId, Message.Body body) {
    StateReceiver receiver = getReceiver();
    switch (body) {
      case StateOffer offer -> onOffer(senderId, offer);
      case StateChunk chunk -> {
        if (receiver != null && receiver.compareTransfer(chunk.transferId()) == 0) {
          receiver.onChunk(chunk);
        } else {
          group.node.sendMessage(senderId, new StateAck(chunk.transferId(), StateAck.CLOSED));
        }
      }
      case StateAck ack -> {
        StateSender sender = senders.get(senderId);
        if (sender != null) {
          sender.onAck(ack);
        }
      }
      case StateResume resume -> {
        StateSender sender = senders.get(senderId);
        if (sender != null) {
          sender.onResume(resume);
        }
      }
      default -> {}
    }
  }

  void advanceTransfers() {
    StateReceiver receiver = getReceiver();
    if (receiver != null) {
      receiver.abortIfStale();
    }
    if (senders.isEmpty() && group.stateRequests.isEmpty()) {
      return;
    }
    closeSenders(StateSender::isFinished);
    group.stateRequests.forEach(this::maybeStartExport);
    group.stateRequests.clear();
    senders.values().forEach(StateSender::sendChunks);
  }

  /** Returns the index beyond which compaction would force another transfer. */
  long getCompactionLimit() {
    long limit = host.timeMs < retainUntilMs ? retainedIndex : Long.MAX_VALUE;
    for (StateSender sender : senders.values()) {
      limit = Math.min(limit, sender.getIndex());
    }
    return limit;
  }

  void abortTransfers() {
    closeSenders(_ -> true);
    if (lastReceiver != null) {
      lastReceiver.endImport(/* commit= */ false);
    }
  }

  private @Nullable StateReceiver getReceiver() {
    return group.importing ? lastReceiver : null;
  }

  private void onOffer(long senderId, StateOffer offer) {
    if (group.splitter.isPreparing()) {
      return; // The sender repeats the offer.
    }
    StateReceiver receiver = getReceiver();
    if (receiver != null) {
      int order = receiver.compareTransfer(offer.transferId());
      if (order == 0) {
        receiver.sendAck();
      } else if (order > 0) {
        // The sender repeats the offer.
        receiver.endImport(/* commit= */ false);
      }
    } else if (offer.recipientNonce() == group.node.getNonce()
        && offer.checkpoint().index() >= group.dispatchedIndex
        && group.node.isStateUseful(offer.checkpoint().index())) {
      lastReceiver = new StateReceiver(group, senderId, offer);
    } else {
      group.node.sendMessage(senderId, new StateAck(offer.transferId(), StateAck.CLOSED));
    }
  }

  private void maybeStartExport(long peerId, long peerNonce) {
    if (group.node.getLeader() != null
        && group.node.getPeerNonce(peerId) == peerNonce
        && !senders.containsKey(peerId)
        && (peerId != refusingPeerId || host.timeMs >= retryMs)
        && group.splitter.isExportAllowed()
        && !group.isExcludedByDispute(host.nodeId)
        && host.exportCount < host.options.maxStateTransfers()) {
      host.exportCount++;
      senders.put(peerId, new StateSender(group, peerId, ++lastTransferId));
      group.publishEvent(
          ReplicaEvent.Kind.EXPORT_STARTED,
          "index " + group.dispatchedIndex + " to node " + peerId);
    }
  }

  private void closeSenders(Predicate<StateSender> condition) {
    for (Iterator<StateSender> iterator = senders.values().iterator(); iterator.hasNext(); ) {
      StateSender sender = iterator.next();
      if (condition.test(sender)) {
        iterator.remove();
        sender.closeExport();
        // The peer sent this request before it finished the import.
        group.stateRequests.remove(sender.getPeerId());
        host.exportCount--;
        if (sender.isRefused()) {
          refusingPeerId = sender.getPeerId();
          retryMs = host.timeMs + RETRY_DELAY_MS;
        }
        retainedIndex = sender.getIndex();
        retainUntilMs =
            host.timeMs + Math.max(sender.getElapsedMs(), host.options.stateTransferTimeoutMs());
      }
    }
  }
}
