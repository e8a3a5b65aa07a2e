package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.BindingKeys;
import io.pinlog.api.Deployments;
import io.pinlog.api.v1.BindingKey;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.worker.deploy.plan.BindingEditor.Cell;
import io.pinlog.worker.deploy.plan.BindingEditor.Entry;
import io.pinlog.worker.deploy.plan.CodeHistories.Predecessor;
import io.pinlog.worker.deploy.plan.Conflicts.Reason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The edits and the conflicts of one deploy, and the checks that all kinds of code share. */
final class DeployDraft {
  enum Mode {
    /** The JAR becomes the current release. */
    FULL,
    RAMP,
    /** New streams of some type start on a higher version than the JAR has. */
    OUTDATED
  }

  final Deployment current;
  final Deployment planned;
  final ByteString release;
  final Mode mode;
  final ReleaseCode code;
  final CodeHistories histories;
  final BindingEditor table;
  final Conflicts conflicts = new Conflicts();
  final List<String> warnings = new ArrayList<>();

  /** An empty value unbinds the cell. */
  final Map<Cell, Optional<Entry>> edits = new TreeMap<>(Cell.ORDER);

  /** By {@link BindingKeys#formatCode}: the projectors of the version that a projection leaves. */
  final Map<String, List<Predecessor>> otherPredecessors = new HashMap<>();

  private final TableConversion deploys;

  /** By stream type: the last deployed release with the JAR's logic version. */
  private final Map<String, Optional<ByteString>> lastReleases = new HashMap<>();

  /** {@code planned} has the versions after the deploy, and the table of {@code current}. */
  DeployDraft(
      Deployment current,
      Deployment planned,
      DeployOptions options,
      ReleaseCode code,
      CodeHistories histories,
      TableConversion deploys) {
    this.current = current;
    this.planned = planned;
    this.code = code;
    this.histories = histories;
    this.deploys = deploys;
    release = options.getRelease();
    table = new BindingEditor(planned, current.getBindingTable());
    if (DeployPlanner.isRamp(options)) {
      mode = Mode.RAMP;
    } else {
      mode = planned.getCurrentRelease().equals(release) ? Mode.FULL : Mode.OUTDATED;
    }
  }

  /** A JAR without logic of the key's type counts as one of the start version. */
  int getJarVersion(BindingKey key) {
    int version = code.getHighestVersion(release, key.getStreamType());
    return version > 0 ? version : getStartVersion(planned, key.getStreamType());
  }

  boolean isFromHigherVersion(Cell cell, Entry entry) {
    return code.getHighestVersion(entry.release(), cell.key().getStreamType())
        > getJarVersion(cell.key());
  }

  boolean isLocked(Cell cell, Entry entry) {
    return entry.minLockedVersion() > 0
        && Math.max(getJarVersion(cell.key()), BindFlags.PINNED) >= entry.minLockedVersion();
  }

  void checkLock(Cell cell, Entry entry) {
    if (isLocked(cell, entry) && !code.haveSameCode(release, entry.release(), cell.key())) {
      conflicts.addConflict(cell, Reason.LOCK, entry.release());
    }
  }

  void checkStaleness(Cell cell, Entry entry) {
    if (histories.hasStaleClasses(release, entry.release(), cell.key())) {
      boolean isRevert = histories.hasOlderClasses(release, entry.release(), cell.key());
      conflicts.addConflict(cell, isRevert ? Reason.STALE : Reason.OTHER_BRANCH, entry.release());
    } else if (histories.hasOlderLibraries(release, entry.release(), cell.key())) {
      conflicts.addConflict(cell, Reason.STALE_LIBRARIES, entry.release());
    } else {
      histories
          .findStaleMember(release, entry.release(), cell.key())
          .ifPresent(member -> conflicts.addMemberConflict(cell, member, entry.release()));
    }
  }

  /** A rollback that withdraws a fix with the code that it replaced has chosen neither. */
  void checkWithdrawnFix(Cell cell, Entry entry) {
    if (histories.hasOlderClasses(release, entry.release(), cell.key())
        && !hasActiveClasses(cell.key())) {
      conflicts.addConflict(cell, Reason.STALE, entry.release());
    }
  }

  /**
   * The history of the code of {@code cells} outlives its last entry, as of a removed projection.
   */
  void checkRemovedFix(List<Cell> cells) {
    BindingKey key = cells.getFirst().key();
    String name = CodeHistories.getName(key);
    if (histories.hasReplacedClasses(release, key)
        && current.getBindingTable().getBindingsList().stream()
            .noneMatch(binding -> CodeHistories.getName(binding.getKey()).equals(name))) {
      cells.forEach(cell -> conflicts.addConflict(cell, Reason.REMOVED_FIX, release));
    }
  }

  /** Returns whether the JAR has the classes that a rollback has left active for {@code key}. */
  private boolean hasActiveClasses(BindingKey key) {
    return current.getBindingTable().getBindingsList().stream()
        .anyMatch(
            binding ->
                binding.getKey().equals(key)
                    && new Entry(binding).isActive()
                    && code.haveSameClasses(release, binding.getRelease(), key));
  }

  /** Remembers a ramp's change, so that the deploy that ends the ramp cannot drop it unnoticed. */
  void recordPendingCode(Cell cell, Entry entry) {
    String streamType = cell.key().getStreamType();
    int version = code.getHighestVersion(release, streamType);
    if (version > getStartVersion(planned, streamType)
        && !histories.isIncluded(release, entry.release(), cell.key())) {
      Entry earlier = table.findEntry(cell.withVersion(version));
      if (earlier == null
          || (!histories.hasStaleClasses(release, earlier.release(), cell.key())
              && histories.findStaleMember(release, earlier.release(), cell.key()).isEmpty())) {
        edits.put(cell.withVersion(version), Optional.of(new Entry(release, 0)));
      }
    }
  }

  void warnOfMissedChange(Cell cell, Entry entry) {
    warnings.add(
        "Warning: %s%s stays on release %s, because the JAR's code has other schemas. Merge the change into that version's JAR."
            .formatted(
                BindingKeys.formatKey(cell.key()),
                BindingKeys.formatVersions(cell.version(), cell.version()),
                ReleaseCode.formatRelease(entry.release())));
  }

  Deployment applyEdits() {
    Map<String, Map<Cell, Entry>> entriesByCode = new HashMap<>();
    table
        .listEntries()
        .forEach(
            (cell, entry) ->
                entriesByCode
                    .computeIfAbsent(BindingKeys.formatCode(cell.key()), _ -> new LinkedHashMap<>())
                    .put(cell, entry));
    Map<String, BindingKey> boundCode = new TreeMap<>();
    edits.keySet().stream()
        .filter(this::isBoundToJar)
        .forEach(cell -> boundCode.putIfAbsent(BindingKeys.formatCode(cell.key()), cell.key()));
    boundCode.forEach(
        (name, key) -> recordHistory(key, entriesByCode.getOrDefault(name, Map.of())));
    edits.forEach((cell, edit) -> table.setEntry(cell, edit.orElse(null)));
    return table.buildDeployment();
  }

  static int getStartVersion(Deployment deployment, String streamType) {
    return DeploymentEditor.getStreamType(deployment, streamType).getStartVersion();
  }

  private void recordHistory(BindingKey key, Map<Cell, Entry> entries) {
    int version = getJarVersion(key);
    Set<Predecessor> predecessors =
        new LinkedHashSet<>(otherPredecessors.getOrDefault(BindingKeys.formatCode(key), List.of()));
    entries.forEach(
        (cell, entry) -> {
          boolean isHigher = isFromHigherVersion(cell, entry);
          // A new request, or a ramp's pending code, takes no cell from the code that it succeeds.
          if (entry.isActive()
              && (isBoundToJar(cell) || (cell.version() <= version && !isHigher))) {
            boolean isReplaced = isBoundToJar(cell);
            boolean isConcurrent = (isHigher && !hasBaseCode(cell, entry)) || isLocked(cell, entry);
            predecessors.add(
                new Predecessor(
                    entry.release(), isReplaced, isConcurrent, /* isChecked= */ isReplaced));
          } else if (!entry.isActive() && isBoundToJar(cell) && !hasActiveClasses(cell.key())) {
            predecessors.add(
                new Predecessor(
                    entry.release(),
                    /* isReplaced= */ true,
                    /* isConcurrent= */ true,
                    /* isChecked= */ false));
          }
        });
    histories.recordDeploy(release, key, predecessors);
    predecessors.stream()
        .filter(other -> !other.isConcurrent())
        .forEach(other -> histories.recordLibraries(other.release(), release));
  }

  /**
   * Returns whether {@code entry} has the code on which the branch of the JAR's logic version is
   * based: that of the version's own release, or of the branch's last deploy.
   */
  private boolean hasBaseCode(Cell cell, Entry entry) {
    String streamType = cell.key().getStreamType();
    int version = getJarVersion(cell.key());
    Predicate<ByteString> hasCode = base -> code.haveSameCode(base, entry.release(), cell.key());
    VersionAssignment own = Deployments.findReplayAssignment(current, streamType, version);
    return own != null
        && ((code.getHighestVersion(own.getRelease(), streamType) == version
                && hasCode.test(own.getRelease()))
            || lastReleases
                .computeIfAbsent(streamType, _ -> deploys.findLastRelease(streamType, version))
                .filter(hasCode)
                .isPresent());
  }

  private boolean isBoundToJar(Cell cell) {
    return edits
        .getOrDefault(cell, Optional.empty())
        .filter(entry -> entry.release().equals(release))
        .isPresent();
  }
}
