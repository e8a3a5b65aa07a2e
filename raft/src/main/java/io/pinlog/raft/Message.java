package io.pinlog.raft;

import java.util.List;

/**
 * A message between two replicas of one group.
 *
 * @param term the sender's current term, also in a pre-vote
 * @param nonce identifies the sender's incarnation
 * @param round the requester's random round ID, which a response echoes
 */
@SuppressWarnings("ArrayRecordComponent") // Chunks are shared to avoid copies.
public record Message(long term, long nonce, Health health, long round, Body body) {
  /** The type-specific part of a message. */
  public sealed interface Body {}

  /** Asks for a vote in the sender's term, or for a non-binding pre-vote for the next term. */
  public record VoteRequest(boolean preVote, long lastIndex, long lastTerm) implements Body {}

  /** Answers a vote or a pre-vote request; the round ID tells which. */
  public record VoteResponse(boolean granted) implements Body {}

  /**
   * Replicates entries, or is a heartbeat if there are none.
   *
   * @param sequence increases with every request that the leader sends in its term
   */
  public record AppendRequest(
      long sequence, long previousIndex, long previousTerm, long commitIndex, List<Entry> entries)
      implements Body {}

  /**
   * Reports a follower's progress.
   *
   * @param sequence the highest sequence received if accepted, else the rejected request's sequence
   * @param index if accepted, the log is durable and equal to the leader's up to this index; else
   *     the previous index for the leader to try next
   * @param requiredStateIndex if positive, the follower needs a state at this index or later
   */
  public record AppendResponse(
      boolean accepted,
      long sequence,
      long index,
      long appliedIndex,
      long requiredStateIndex,
      boolean leadershipAvoided)
      implements Body {}

  /** Makes the target of a leadership transfer campaign immediately. */
  public record TimeoutNow() implements Body {}

  /**
   * Asks a witness for a {@link RestartToken}. The round of the token messages is the holder's
   * nonce.
   */
  public record TokenRequest() implements Body {}

  /** Answers a {@link TokenRequest}. */
  public record TokenGrant(long value) implements Body {}

  /** Presents the token that the sender's predecessor stored. */
  public record TokenClaim(long value) implements Body {}

  /** Accepts a {@link TokenClaim}. A refused claim gets no response. */
  public record TokenConfirmation() implements Body {}

  /** Starts a state transfer to one incarnation of a follower. */
  public record StateOffer(long transferId, long recipientNonce, Checkpoint checkpoint)
      implements Body {}

  /** Acknowledges an offer, and asks only for what follows {@code resumePoint}. From level 4. */
  public record StateResume(long transferId, byte[] resumePoint) implements Body {}

  /** Carries a chunk. Sequences start at 1, and the last chunk has no data. */
  public record StateChunk(long transferId, long sequence, boolean last, byte[] data)
      implements Body {}

  /** Acknowledges the offer (sequence 0) and all chunks up to {@code sequence}. */
  public record StateAck(long transferId, long sequence) implements Body {
    /** The sequence with which a receiver reports that it finished, aborted or refused. */
    public static final long CLOSED = -1;
  }
}
