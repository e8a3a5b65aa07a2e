package io.pinlog.api;

import io.pinlog.api.v1.BuildInfo;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ErrorCode;
import java.util.Objects;
import java.util.Optional;

/**
 * The feature levels of this build and of a cluster. A level stands for a set of disk and wire
 * formats, and for the behavior of the replicated state machines (docs/reference/upgrades.md).
 */
public final class FeatureLevels {
  /** The level of every map, log entry and replica that names none. */
  public static final int FIRST_LEVEL = 1;

  /** The level of the format and state machine changes of release 0.3.0. */
  public static final int THIRD_LEVEL = 3;

  /** The level of the format and state machine changes of release 0.4.0. */
  public static final int FOURTH_LEVEL = 4;

  /** The level of every format and state machine change since release 0.4.0. */
  public static final int FIFTH_LEVEL = 5;

  /** How data of a level below this build's reaches that level. */
  public static final String UPGRADE_STEPS =
      "start every node with release 0.3.0, run `pinlog cluster finalize-upgrade`, wait until `pinlog cluster status` is healthy, and stop each node with SIGTERM before it starts this release";

  /** This build implements its own level, and those of the releases that it upgrades directly. */
  public static final BuildInfo CURRENT_BUILD =
      BuildInfo.newBuilder()
          .setVersion(readVersion())
          .setMinFeatureLevel(THIRD_LEVEL)
          .setMaxFeatureLevel(FIFTH_LEVEL)
          .build();

  private FeatureLevels() {}

  /** Returns the level whose formats may be written. */
  public static int getActiveLevel(ClusterMap map) {
    return Math.max(FIRST_LEVEL, map.getFeatureLevel());
  }

  /** Returns the level that every node must support. */
  public static int getRequiredLevel(ClusterMap map) {
    return Math.max(getActiveLevel(map), map.getRequiredFeatureLevel());
  }

  /** Returns why {@code build} must not run in the cluster of {@code map}. */
  public static Optional<String> findRefusal(BuildInfo build, ClusterMap map) {
    if (map.getVersion() == 0) {
      return Optional.empty();
    } else if (getRequiredLevel(map) > build.getMaxFeatureLevel()) {
      return Optional.of(
          "Cluster %s requires feature level %d, but this is %s. Start the node with a newer build"
              .formatted(map.getClusterId(), getRequiredLevel(map), describeBuild(build)));
    } else if (getActiveLevel(map) < build.getMinFeatureLevel()) {
      return Optional.of(
          "Cluster %s is at feature level %d, but this is %s. To upgrade it, %s"
              .formatted(
                  map.getClusterId(), getActiveLevel(map), describeBuild(build), UPGRADE_STEPS));
    }
    return Optional.empty();
  }

  public static String describeBuild(BuildInfo build) {
    return "Pinlog %s (feature levels %d to %d)"
        .formatted(build.getVersion(), build.getMinFeatureLevel(), build.getMaxFeatureLevel());
  }

  /** Throws {@code CONFLICT} if {@code level} is too low for {@code operation}. */
  public static void requireFourthLevel(int level, String operation) {
    requireLevel(FOURTH_LEVEL, level, operation);
  }

  /** Throws {@code CONFLICT} if {@code level} is too low for {@code operation}. */
  public static void requireFifthLevel(int level, String operation) {
    requireLevel(FIFTH_LEVEL, level, operation);
  }

  /** Returns the first release that implements {@code level}, which is at least the third. */
  public static String getFirstRelease(int level) {
    return "0.%d.0".formatted(level);
  }

  /**
   * Throws {@code CONFLICT} if {@code level} is below the {@code minLevel} of {@code operation}.
   */
  public static void requireLevel(int minLevel, int level, String operation) {
    if (level < minLevel) {
      // This build refuses rollouts at level 3, which release 0.3.0 performs.
      String alternative =
          minLevel == FOURTH_LEVEL ? ", or return every node to release 0.3.0" : "";
      throw new PinlogException(
          ErrorCode.CONFLICT,
          "%s: expected feature level %d, found %d. Upgrade every node and run `pinlog cluster finalize-upgrade`%s"
              .formatted(operation, minLevel, level, alternative));
    }
  }

  private static String readVersion() {
    return Objects.requireNonNullElse(
        FeatureLevels.class.getPackage().getImplementationVersion(), "development");
  }
}
