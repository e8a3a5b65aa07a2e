package io.pinlog.server.scrub;

import io.pinlog.api.v1.ReplicaScrubResult;
import io.pinlog.api.v1.ScrubReport;
import io.pinlog.api.v1.ScrubStatus;
import io.pinlog.api.v1.ScrubVerdict;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What scrubs have found on this node. Thread-safe. */
final class ScrubFindings {
  private static final Logger LOG = LoggerFactory.getLogger(ScrubFindings.class);

  private final ScrubStatus.Builder totals = ScrubStatus.newBuilder();
  private final Map<Integer, String> replicaProblems = new TreeMap<>();
  private List<String> fileProblems = List.of();

  synchronized void recordVerdict(int groupId, ReplicaScrubResult result, ScrubVerdict verdict) {
    totals.setLastCompletionTimeMs(System.currentTimeMillis());
    recordProblem(groupId, verdict.getProblem(), verdict.getRebuild(), result.hasHash());
  }

  /** An empty {@code finding} clears the replica's problem. */
  synchronized void recordProblem(
      int groupId, String finding, boolean isRebuilt, boolean divergent) {
    replicaProblems.remove(groupId);
    String problem = "The replica of group " + groupId + " " + finding;
    if (isRebuilt) {
      recordRepair(problem, divergent);
    } else if (!finding.isEmpty()) {
      LOG.error("Not repaired: {}", problem);
      replicaProblems.put(groupId, problem);
    }
  }

  synchronized void recordFileReport(ScrubReport report) {
    totals.setLastCompletionTimeMs(System.currentTimeMillis());
    report.getRepairsList().forEach(problem -> recordRepair(problem, /* divergent= */ false));
    fileProblems = report.getUnrepairedProblemsList();
    fileProblems.forEach(problem -> LOG.error("Not repaired: {}", problem));
  }

  /** Forgets the problems of the replicas that have moved away. */
  synchronized void retainGroups(Set<Integer> groupIds) {
    replicaProblems.keySet().retainAll(groupIds);
  }

  synchronized ScrubStatus createStatus(long scrubbedBytes) {
    return totals
        .clone()
        .setScrubbedBytes(scrubbedBytes)
        .addAllUnrepairedProblems(replicaProblems.values())
        .addAllUnrepairedProblems(fileProblems)
        .build();
  }

  private void recordRepair(String problem, boolean divergent) {
    LOG.warn("Repairing: {}", problem);
    totals.setLastRepair(problem);
    if (divergent) {
      totals.setDivergenceCount(totals.getDivergenceCount() + 1);
    } else {
      totals.setCorruptionCount(totals.getCorruptionCount() + 1);
    }
  }
}
