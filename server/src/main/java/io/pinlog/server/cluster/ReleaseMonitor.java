package io.pinlog.server.cluster;

import java.util.Set;

/** What a node's status and leadership depend on in its release store. No method blocks. */
public interface ReleaseMonitor {
  ReleaseMonitor NONE = new ReleaseMonitor() {};

  /** Returns whether the node may lack a JAR that another node has and an application retains. */
  default boolean isFetching() {
    return false;
  }

  /** Returns the addresses of the silent members, if only they may have the missing JARs. */
  default Set<String> getAwaitedSources() {
    return Set.of();
  }

  /** Returns whether a fetched JAR did not fit on the disk, and still would not. */
  default boolean isOutOfSpace() {
    return false;
  }
}
