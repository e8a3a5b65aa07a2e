package io.pinlog.server.backup;

import io.pinlog.api.v1.BackupRequest;
import io.pinlog.api.v1.PrimaryFence;
import io.pinlog.api.v1.Request;
import io.pinlog.api.v1.StoredCatalog;
import io.pinlog.backup.StandbyLocation;
import io.pinlog.core.metadata.MetadataStateMachine;
import io.pinlog.server.group.GroupRuntime;
import io.pinlog.server.group.GroupTable;
import io.pinlog.server.membership.Membership;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences the groups that this node leads once a standby has created the fence in the location of
 * their continuous backup. It needs no shipper. Not thread-safe; blocks.
 */
public final class FenceWatcher {
  public static final Duration INTERVAL = Duration.ofSeconds(1);

  private static final Logger LOG = LoggerFactory.getLogger(FenceWatcher.class);

  private final Membership membership;
  private final GroupTable groups;
  private final Map<String, StandbyLocation> locationsByUrl = new HashMap<>();
  private final Set<String> failingUrls = new HashSet<>();

  public FenceWatcher(Membership membership, GroupTable groups) {
    this.membership = membership;
    this.groups = groups;
  }

  public void checkFences() {
    Map<String, List<GroupRuntime>> groupsByUrl = new HashMap<>();
    for (GroupRuntime group : groups.getGroups()) {
      if (group.isLeader()) {
        findWatchedUrl(group)
            .ifPresent(url -> groupsByUrl.computeIfAbsent(url, _ -> new ArrayList<>()).add(group));
      }
    }
    locationsByUrl.keySet().retainAll(groupsByUrl.keySet());
    groupsByUrl.forEach(
        (url, watching) ->
            findFence(url)
                .ifPresent(fence -> watching.forEach(group -> proposeFence(group, fence))));
  }

  private static Optional<String> findWatchedUrl(GroupRuntime group) {
    if (group.getStateMachine() instanceof MetadataStateMachine metadata) {
      return metadata.findWatchedFenceUrl();
    }
    StoredCatalog catalog = BackupService.getStateMachine(group).getCatalog();
    return Optional.of(catalog.getFenceUrl())
        .filter(url -> !url.isEmpty() && catalog.getFencedBy().isEmpty());
  }

  private Optional<PrimaryFence> findFence(String url) {
    try {
      Optional<PrimaryFence> fence =
          locationsByUrl.computeIfAbsent(url, StandbyLocation::openLocation).findFence();
      failingUrls.remove(url);
      return fence.filter(
          found -> found.getPrimaryClusterId().equals(membership.getMap().getClusterId()));
    } catch (IOException | RuntimeException e) {
      if (failingUrls.add(url)) {
        LOG.warn("This node would miss the promotion of a standby of {}: {}", url, e.getMessage());
      }
      return Optional.empty();
    }
  }

  /** The next check repeats a proposal that fails. */
  private static void proposeFence(GroupRuntime group, PrimaryFence fence) {
    LOG.warn(
        "Fencing group {}, because the standby {} is being promoted",
        group.getGroupId(),
        fence.getStandbyClusterId());
    var _ =
        group.replicateCommands(
            List.of(
                Request.newBuilder()
                    .setGroupId(group.getGroupId())
                    .setBackupRequest(
                        BackupRequest.newBuilder().setFence(fence.getStandbyClusterId()))
                    .build()));
  }
}
