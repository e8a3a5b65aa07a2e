package io.pinlog.server.leadership;

import io.pinlog.api.v1.GroupInfo;
import io.pinlog.api.v1.LeadershipReport;
import io.pinlog.api.v1.LeadershipState;
import io.pinlog.api.v1.PeerHeartbeat;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Carries a {@link LeadershipReport} in heartbeats, also to and from release 0.1.0, which lacks it.
 */
public final class LeadershipReports {
  /**
   * Release 0.1.0 reports a shorter delay as 0, and returns no group to a node with a longer one.
   */
  private static final long MIN_BACKLOG_MS = 300;

  private LeadershipReports() {}

  public static PeerHeartbeat addReport(PeerHeartbeat.Builder heartbeat, LeadershipReport report) {
    return heartbeat
        .setLeadership(report)
        .setWarmingUp(report.getState() == LeadershipState.LEADERSHIP_WARMING_UP)
        .setBacklogMs(report.getDelayMs() >= MIN_BACKLOG_MS ? report.getDelayMs() : 0)
        .build();
  }

  /** Omits the peers whose first heartbeat has not arrived. */
  static Map<Long, LeadershipReport> readReports(
      Map<Long, PeerHeartbeat> heartbeats, List<GroupInfo> hostedGroups) {
    Map<Long, LeadershipReport> reports = new HashMap<>();
    heartbeats.forEach(
        (peerId, heartbeat) -> {
          if (heartbeat.hasLeadership()) {
            reports.put(peerId, heartbeat.getLeadership());
          } else if (heartbeat.getMapVersion() > 0) {
            reports.put(peerId, deriveReport(peerId, heartbeat, hostedGroups));
          }
        });
    return reports;
  }

  private static LeadershipReport deriveReport(
      long peerId, PeerHeartbeat heartbeat, List<GroupInfo> hostedGroups) {
    LeadershipReport.Builder report =
        LeadershipReport.newBuilder().setDelayMs(heartbeat.getBacklogMs());
    if (!heartbeat.getLeadershipEligible()) {
      return report.setState(LeadershipState.LEADERSHIP_INELIGIBLE).build();
    } else if (heartbeat.getWarmingUp()) {
      return report.setState(LeadershipState.LEADERSHIP_WARMING_UP).build();
    } else if (heartbeat.getBacklogMs() > 0) {
      return report.setState(LeadershipState.LEADERSHIP_BUSY).build();
    }
    hostedGroups.stream()
        .filter(group -> group.getReplicaNodeIds(0) == peerId)
        .forEach(group -> report.addRequestedGroupIds(group.getGroupId()));
    return report.setState(LeadershipState.LEADERSHIP_READY).build();
  }
}
