package io.pinlog.simulator.load;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.GroupInfo;
import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.raft.Configuration;
import io.pinlog.raft.Role;
import java.util.ArrayList;
import java.util.List;

/** One partition without its log: who leads it, and which streams get its requests. */
final class ModelPartition {
  final GroupInfo info;
  final List<String> streamIds = new ArrayList<>();

  /** Its share of all requests. */
  double loadShare;

  /** 0 during an election or a transfer. */
  long leaderId;

  long term = 1;

  ModelPartition(GroupInfo info) {
    this.info = info;
    leaderId = getPreferredId();
  }

  int getId() {
    return info.getGroupId();
  }

  long getPreferredId() {
    return info.getReplicaNodeIds(0);
  }

  boolean containsSlot(int slot) {
    return Slots.containsSlot(info.getSlots(), slot);
  }

  ReplicaStatus createStatus(long nodeId, List<Long> caughtUpIds) {
    boolean leads = leaderId == nodeId;
    return new ReplicaStatus(
        getId(),
        leads ? Role.LEADER : Role.FOLLOWER,
        leaderId,
        term,
        false,
        leads,
        Configuration.ofVoters(info.getReplicaNodeIdsList()),
        true,
        1,
        1,
        1,
        List.of(),
        leads ? caughtUpIds : List.of(),
        List.of());
  }
}
