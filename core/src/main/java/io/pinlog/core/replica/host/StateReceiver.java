package io.pinlog.core.replica.host;

import io.pinlog.core.replica.CorruptDataException;
import io.pinlog.core.replica.ReplicaEvent.Kind;
import io.pinlog.core.replica.StateImport;
import io.pinlog.core.replica.TransferRefusedException;
import io.pinlog.raft.Checkpoint;
import io.pinlog.raft.Message;
import io.pinlog.raft.Message.StateAck;
import io.pinlog.raft.Message.StateChunk;
import io.pinlog.raft.Message.StateOffer;
import io.pinlog.raft.Message.StateResume;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Imports the chunks of one accepted offer. The group is importing until the import has ended. */
final class StateReceiver {
  private final Group group;
  private final long senderId;
  private final StateOffer offer;
  private final long term;
  private final long nonce;

  /** Whether the import may keep parts of the current state, which must then stay intact. */
  private final boolean incremental;

  /** The answer to the offer, once the import is open. */
  private Message.@Nullable Body acceptance;

  private String refusal = "";
  private long receivedSequence;
  private long writtenSequence;
  private long progressMs;

  /** Whether a commit or an abort has been submitted. */
  private boolean ending;

  /** Confined to the group's executor. Null after an import operation failed. */
  private @Nullable StateImport stateImport;

  StateReceiver(Group group, long senderId, StateOffer offer) {
    this.group = group;
    this.senderId = senderId;
    this.offer = offer;
    term = group.node.getTerm();
    nonce = group.node.getNonce();
    progressMs = group.host.timeMs;
    group.importing = true;
    Checkpoint checkpoint = offer.checkpoint();
    boolean resumable = group.host.transfersResumable;
    incremental = resumable && !group.node.isStateRequired();
    group.runOnExecutor(
        () -> {
          stateImport =
              resumable
                  ? group.stateMachine.resumeImport(
                      checkpoint.index(), checkpoint.toBytes(), incremental)
                  : group.stateMachine.importState(checkpoint.index(), checkpoint.toBytes());
          byte[] resumePoint = stateImport.getResumePoint();
          group.runOnLoop(
              () -> {
                acceptance =
                    resumePoint == null
                        ? new StateAck(offer.transferId(), 0)
                        : new StateResume(offer.transferId(), resumePoint);
                sendAck();
              });
        });
  }

  /** Compares a transfer of the current term with this one. A positive result means newer. */
  int compareTransfer(long transferId) {
    return group.node.getTerm() > term ? 1 : Long.compare(transferId, offer.transferId());
  }

  void sendAck() {
    if (!ending && group.node.getTerm() == term && acceptance != null) {
      group.node.sendMessage(
          senderId,
          writtenSequence == 0 ? acceptance : new StateAck(offer.transferId(), writtenSequence));
    }
  }

  void onChunk(StateChunk chunk) {
    if (ending || chunk.sequence() != receivedSequence + 1) {
      sendAck();
      return;
    }
    receivedSequence++;
    progressMs = group.host.timeMs;
    if (chunk.last()) {
      endImport(/* commit= */ true);
      return;
    }
    runImportOperation(
        target -> {
          target.writeChunk(chunk.data());
          group.runOnLoop(
              () -> {
                writtenSequence = chunk.sequence();
                sendAck();
              });
        });
  }

  void abortIfStale() {
    if (group.node.getTerm() != term
        || group.node.getNonce() != nonce
        || (incremental && group.node.isStateRequired())
        || group.host.timeMs - progressMs > group.host.options.stateTransferTimeoutMs()) {
      endImport(/* commit= */ false);
    }
  }

  void endImport(boolean commit) {
    if (ending) {
      return;
    }
    ending = true;
    runImportOperation(commit ? StateImport::commitImport : StateImport::abortImport);
    group.runOnExecutor(
        () -> {
          boolean committed = commit && stateImport != null;
          long appliedIndex = group.stateMachine.getAppliedIndex();
          group.runOnLoop(() -> onImportEnded(committed, appliedIndex));
        });
  }

  private void runImportOperation(Consumer<StateImport> operation) {
    group.runOnExecutor(
        () -> {
          StateImport target = stateImport;
          if (target != null) {
            try {
              operation.accept(target);
            } catch (CorruptDataException e) {
              stateImport = null;
              target.abortImport();
              throw e;
            } catch (TransferRefusedException e) {
              stateImport = null;
              target.abortImport();
              group.runOnLoop(
                  () -> {
                    refusal = ": " + e.getMessage();
                    endImport(/* commit= */ false);
                  });
            }
          }
        });
  }

  private void onImportEnded(boolean committed, long appliedIndex) {
    group.importing = false;
    if (committed) {
      group.dispatchedIndex = offer.checkpoint().index();
      boolean keepsCorruption = incremental && group.node.isStateRequired();
      group.node.onStateImported(offer.checkpoint());
      if (keepsCorruption) {
        group.onStateCorrupt(
            new CorruptDataException("The records that the import kept are corrupt"));
      }
    } else if (appliedIndex != group.dispatchedIndex) {
      group.node.requireState();
    }
    if (group.node.getTerm() == term) {
      group.node.sendMessage(senderId, new StateAck(offer.transferId(), StateAck.CLOSED));
    }
    group.publishEvent(
        committed ? Kind.IMPORT_COMPLETED : Kind.IMPORT_ABORTED,
        "index " + offer.checkpoint().index() + " from node " + senderId + refusal);
  }
}
