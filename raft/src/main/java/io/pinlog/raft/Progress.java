package io.pinlog.raft;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** What a leader knows about one follower. */
final class Progress {
  private record Batch(long lastIndex, long sizeBytes) {}

  final long peerId;
  long nextIndex;

  // These five fields hold only what the follower reported in the current round.
  long matchIndex;
  long acknowledgedSequence;
  boolean trusted;
  boolean healthy;
  boolean lost;

  /** The time of the last response that can count toward a quorum, or 0. */
  long responseMs;

  long entriesSentMs;

  /** The index in the last response, where the follower's log ends or diverges, or -1. */
  long reportedIndex = -1;

  long appliedIndex;
  boolean stateRequired;
  boolean leadershipAvoided;

  /** While true, only empty requests are sent, until the follower accepts one. */
  boolean probing;

  /** Responses up to this sequence answer requests sent before the last rewind. */
  long rewindSequence;

  boolean heartbeatDue;

  /** A read needs a new request. One with entries will do, and saves a response. */
  boolean confirmationDue;

  boolean loadingEntries;

  /** The index (0 if none) and nonce of the last {@code Recovered} entry appended in this term. */
  long recoveredIndex;

  long recoveredNonce;

  private final Deque<Batch> inFlightBatches = new ArrayDeque<>();
  private long inFlightBytes;

  Progress(long peerId, long nextIndex) {
    this.peerId = peerId;
    this.nextIndex = nextIndex;
  }

  long getInFlightBytes() {
    return inFlightBytes;
  }

  void recordSentEntries(List<Entry> entries) {
    long sizeBytes = 0;
    for (Entry entry : entries) {
      sizeBytes += entry.getSizeBytes();
    }
    nextIndex += entries.size();
    inFlightBytes += sizeBytes;
    inFlightBatches.add(new Batch(nextIndex - 1, sizeBytes));
  }

  void acknowledgeEntries(long index) {
    matchIndex = Math.max(matchIndex, index);
    nextIndex = Math.max(nextIndex, matchIndex + 1);
    while (!inFlightBatches.isEmpty() && inFlightBatches.getFirst().lastIndex() <= matchIndex) {
      inFlightBytes -= inFlightBatches.removeFirst().sizeBytes();
    }
  }

  void startProbing(long previousIndex, long lastSentSequence) {
    nextIndex = previousIndex + 1;
    rewindSequence = lastSentSequence;
    probing = true;
    heartbeatDue = true;
    inFlightBatches.clear();
    inFlightBytes = 0;
  }

  void discardResponses() {
    matchIndex = 0;
    acknowledgedSequence = 0;
    trusted = false;
    healthy = false;
    lost = false;
    heartbeatDue = true;
  }
}
