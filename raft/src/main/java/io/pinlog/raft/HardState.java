package io.pinlog.raft;

/**
 * The term and vote, which are durable before a message that depends on them is sent.
 *
 * @param votedFor the candidate's node ID, or 0 if the replica has not voted in {@code term}
 * @param votedForNonce the nonce of the candidate's incarnation
 */
public record HardState(long term, long votedFor, long votedForNonce) {
  public static final HardState INITIAL = new HardState(0, 0, 0);
}
