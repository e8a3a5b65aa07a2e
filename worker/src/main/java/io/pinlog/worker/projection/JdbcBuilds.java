package io.pinlog.worker.projection;

import io.pinlog.api.v1.DeployedBuild;
import io.pinlog.api.v1.ProjectionBuild;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The builds of a projection that a database stores, with one partition's progress.
 *
 * @param epoch that of the partition's last owner, or 0
 * @param published the build whose schema has the projection's name
 * @param obsoleteIds the builds whose schemas have yet to be dropped
 * @param isViewFailing whether the published build's watermark view reports incomplete rows, which
 *     may be those of another partition
 */
record JdbcBuilds(
    long epoch,
    Optional<ProjectionBuild> published,
    List<ProjectionBuild> unpublished,
    List<Long> obsoleteIds,
    boolean isViewFailing) {
  static final JdbcBuilds NONE = new JdbcBuilds(0, Optional.empty(), List.of(), List.of(), false);

  /** Returns the builds that are not obsolete, the published one first. */
  List<ProjectionBuild> listBuilds() {
    return Stream.concat(published.stream(), unpublished.stream()).toList();
  }

  Optional<ProjectionBuild> findBuild(DeployedBuild target) {
    return listBuilds().stream()
        .filter(build -> BuildTargets.matchesTarget(build, target))
        .findFirst();
  }
}
