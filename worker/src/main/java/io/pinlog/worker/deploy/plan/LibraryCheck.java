package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.Deployments;
import io.pinlog.api.v1.Binding;
import io.pinlog.api.v1.BindingKey;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.worker.deploy.plan.DeployDraft.Mode;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Checks the libraries of a JAR where it runs code that no binding protects: its logic, and its
 * additions to the table. {@link DeployDraft#checkStaleness} checks the entries that it replaces.
 */
final class LibraryCheck {
  private final DeployDraft draft;

  /** The releases whose code the JAR's code succeeds. */
  private final Set<ByteString> predecessors = new LinkedHashSet<>();

  /** Releases that may be later than the JAR, or from another project, so only patches count. */
  private final Set<ByteString> peers = new LinkedHashSet<>();

  LibraryCheck(DeployDraft draft) {
    this.draft = draft;
  }

  /** Adds the conflicts that {@code flags} do not decide, and records the replaced libraries. */
  void checkLibraries(BindFlags flags) {
    Set<String> acceptedNames = flags.matchLibraries(draft.release);
    draft.code.getManifest(draft.release).getLogicList().forEach(this::addLogic);
    Set<BindingKey> boundKeys =
        draft.current.getBindingTable().getBindingsList().stream()
            .map(Binding::getKey)
            .collect(Collectors.toSet());
    if (!boundKeys.containsAll(draft.code.listKeys(draft.release))) {
      addCurrentPeers();
    }
    peers.addAll(predecessors);
    for (ByteString other : peers) {
      for (String name :
          draft.histories.listReplacedLibraries(
              draft.release, other, predecessors.contains(other))) {
        if (!acceptedNames.contains(name)) {
          draft.conflicts.addLibraryConflict(name, other);
        }
      }
    }
    predecessors.forEach(other -> draft.histories.recordLibraries(other, draft.release));
  }

  /** An unpatched JAR can become the current release again, while its copy serves its logic. */
  private void addCurrentPeers() {
    ByteString currentRelease = draft.current.getCurrentRelease();
    if (currentRelease.isEmpty()) {
      return;
    }
    peers.add(currentRelease);
    DeployPlanner.getLatestVersions(draft.code.getManifest(currentRelease))
        .forEach(
            (streamType, version) -> {
              VersionAssignment assignment =
                  Deployments.findReplayAssignment(draft.current, streamType, version);
              if (assignment != null) {
                peers.add(assignment.getRelease());
              }
            });
  }

  private void addLogic(LogicManifest logic) {
    String streamType = logic.getStreamType();
    int version = logic.getLogicVersion();
    VersionAssignment planned =
        Deployments.findReplayAssignment(draft.planned, streamType, version);
    if (planned == null || !planned.getRelease().equals(draft.release)) {
      return;
    }
    VersionAssignment replaced =
        Deployments.findReplayAssignment(draft.current, streamType, version);
    if (replaced != null) {
      predecessors.add(replaced.getRelease());
      return;
    }
    ByteString currentRelease = draft.current.getCurrentRelease();
    VersionAssignment start =
        Deployments.findReplayAssignment(
            draft.current, streamType, DeployDraft.getStartVersion(draft.current, streamType));
    if (start == null) {
      addCurrentPeers();
      return;
    }
    Set<ByteString> others = draft.mode == Mode.OUTDATED ? peers : predecessors;
    others.add(start.getRelease());
    if (!currentRelease.isEmpty() && draft.code.getHighestVersion(currentRelease, streamType) > 0) {
      others.add(currentRelease);
    }
  }
}
