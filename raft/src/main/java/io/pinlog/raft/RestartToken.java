package io.pinlog.raft;

/**
 * What a replica stores when it stops gracefully, so that its next incarnation can show that it has
 * forgotten nothing.
 *
 * @param witnessId the only voter that can confirm {@code value}, and only for one incarnation
 * @param hardState the final term and vote
 * @param logIndex the log must contain this entry, which follows every acknowledged one
 */
public record RestartToken(
    long witnessId, long value, HardState hardState, long logIndex, long logTerm) {}
