package io.pinlog.core.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.pinlog.api.v1.GroupInfo;
import io.pinlog.core.replica.ReplicaStatus;
import io.pinlog.raft.Configuration;
import io.pinlog.raft.Role;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MoveStepTest {
  /** Each digit is a node ID. The group moves from nodes 1, 2 and 3 to nodes 1, 2 and 4. */
  @ParameterizedTest
  @CsvSource({
    "1, 123, '', 123, ADD_LEARNER 4",
    "1, 123, 5, 1235, REMOVE_MEMBER 5",
    "1, 123, 4, 123, none",
    "1, 123, 4, 124, PROMOTE_LEARNER 4 for 3",
    "1, 135, 24, 134, PROMOTE_LEARNER 4 for 5",
    "3, 123, 4, 234, TRANSFER_LEADERSHIP 2",
    "1, 12, 4, 124, PROMOTE_LEARNER 4",
    "1, 12, 4, 14, none",
    "3, 1234, '', 234, TRANSFER_LEADERSHIP 2",
    "1, 1234, '', 124, REMOVE_MEMBER 3",
    "1, 124, '', 124, COMPLETE_MOVE 3"
  })
  void oldVoterIsNeverRemovedBeforeTheNewOneIsPromoted(
      long leaderId, String voters, String learners, String caughtUpMembers, String expectedStep) {
    GroupInfo group =
        GroupInfo.newBuilder().addAllReplicaNodeIds(parseIds("124")).addRetiringNodeIds(3).build();
    Configuration members = new Configuration(parseIds(voters), parseIds(learners));
    ReplicaStatus status =
        new ReplicaStatus(
            0,
            Role.LEADER,
            leaderId,
            1,
            false,
            true,
            members,
            true,
            9,
            9,
            9,
            List.of(),
            parseIds(caughtUpMembers),
            List.of());

    assertThat(
            MoveStep.planStep(group, status, leaderId, _ -> false)
                .map(
                    step ->
                        step.action()
                            + " "
                            + step.nodeId()
                            + (step.replacedNodeId() == 0 ? "" : " for " + step.replacedNodeId()))
                .orElse("none"))
        .isEqualTo(expectedStep);
  }

  private static List<Long> parseIds(String digits) {
    return digits.chars().map(digit -> digit - '0').asLongStream().boxed().toList();
  }
}
