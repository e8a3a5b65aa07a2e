package io.pinlog.api;

import io.pinlog.api.v1.VersionAssignment;

/**
 * The values of a pin's {@code engine_version}, which fixes how a history replays
 * (docs/internals/formats/digest.md). A released version never changes.
 */
public final class EngineVersions {
  /** Every stored set and map is a tree in the order of its JSON form. */
  public static final int FIRST_VERSION = 1;

  /** Stored sets and maps have the membership and the entries of the JDK's. */
  public static final int SECOND_VERSION = 2;

  public static final int LATEST_VERSION = SECOND_VERSION;

  private EngineVersions() {}

  /** Returns the highest version that every node of a cluster at {@code featureLevel} knows. */
  public static int getLatestVersion(int featureLevel) {
    return featureLevel >= FeatureLevels.FIFTH_LEVEL ? SECOND_VERSION : FIRST_VERSION;
  }

  /** Returns the version that the new segments of a logic version pin. */
  public static int getVersion(VersionAssignment assignment) {
    return Math.max(FIRST_VERSION, assignment.getEngineVersion());
  }

  public static boolean isKnownVersion(int engineVersion) {
    return engineVersion >= FIRST_VERSION && engineVersion <= LATEST_VERSION;
  }
}
