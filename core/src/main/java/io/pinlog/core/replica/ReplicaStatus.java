package io.pinlog.core.replica;

import io.pinlog.raft.Configuration;
import io.pinlog.raft.Role;
import java.util.List;

/**
 * A replica's view of its group. Indexes may be one tick old.
 *
 * @param leaderId 0 if unknown
 * @param recovering whether this incarnation has yet to apply its {@code Recovered} entry, or waits
 *     for a state
 * @param leaderReady whether this replica leads and has applied an entry of its own term
 * @param configuration the latest configuration, empty until the replica has received state
 * @param configurationCommitted whether {@code configuration} is known to be committed, and is not
 *     joint
 * @param awaitedVoters while this replica campaigns, the voters that do not reply; else empty
 * @param caughtUpMembers on the leader, the members that are healthy, responsive and close to the
 *     end of the log, itself included; empty elsewhere
 * @param laggingMembers on the leader, the members that have not synced a recently committed entry;
 *     empty elsewhere
 */
public record ReplicaStatus(
    int groupId,
    Role role,
    long leaderId,
    long term,
    boolean recovering,
    boolean leaderReady,
    Configuration configuration,
    boolean configurationCommitted,
    long lastIndex,
    long commitIndex,
    long appliedIndex,
    List<Long> awaitedVoters,
    List<Long> caughtUpMembers,
    List<Long> laggingMembers) {
  public boolean isLeader() {
    return role == Role.LEADER;
  }
}
