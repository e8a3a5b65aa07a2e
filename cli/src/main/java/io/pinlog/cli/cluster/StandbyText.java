package io.pinlog.cli.cluster;

import io.pinlog.api.v1.ClusterStatus;
import io.pinlog.api.v1.ReplicaReport;
import io.pinlog.api.v1.StandbyReport;
import java.util.List;
import java.util.Locale;

/** The lines of {@code pinlog cluster status} about a standby region. */
final class StandbyText {
  private StandbyText() {}

  /**
   * Returns "" unless the cluster is a standby or is fenced. Each line starts with a line break.
   */
  static String formatRole(ClusterStatus status, long timeMs) {
    List<ReplicaReport> replicas =
        status.getNodesList().stream().flatMap(node -> node.getReplicasList().stream()).toList();
    List<StandbyReport> reports =
        replicas.stream().filter(ReplicaReport::hasStandby).map(ReplicaReport::getStandby).toList();
    if (reports.isEmpty()) {
      return replicas.stream()
          .map(ReplicaReport::getFencedBy)
          .filter(clusterId -> !clusterId.isEmpty())
          .findAny()
          .map(clusterId -> "\nIt is fenced, because its standby " + clusterId + " was promoted.")
          .orElse("");
    }
    long loadingCount = reports.stream().filter(report -> report.getCutTimeMs() == 0).count();
    long cutTimeMs = reports.stream().mapToLong(StandbyReport::getCutTimeMs).min().orElseThrow();
    String state;
    if (reports.stream().anyMatch(StandbyReport::getIsStaged)) {
      state = "whose promotion is unfinished; run `pinlog cluster promote` to complete it";
    } else if (loadingCount > 0) {
      state = "and " + loadingCount + " of its replicas have not loaded a cut";
    } else {
      state = String.format(Locale.ROOT, "with a lag of %.1f s", (timeMs - cutTimeMs) / 1000.0);
    }
    return "\nIt is a standby of %s, %s.%s"
        .formatted(
            reports.getFirst().getUrl(),
            state,
            reports.stream()
                .map(StandbyReport::getProblem)
                .filter(problem -> !problem.isEmpty())
                .findFirst()
                .map(problem -> "\nA replica cannot follow: " + problem)
                .orElse(""));
  }
}
