package io.pinlog.worker.deploy.plan;

import static io.pinlog.worker.deploy.plan.DeployDraft.getStartVersion;

import com.google.protobuf.ByteString;
import io.pinlog.api.BindingKeys;
import io.pinlog.api.Deployments;
import io.pinlog.api.v1.BindingKey;
import io.pinlog.api.v1.BindingKind;
import io.pinlog.api.v1.BindingState;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.EffectManifest;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.worker.deploy.plan.BindFlags.Flag;
import io.pinlog.worker.deploy.plan.BindingEditor.Cell;
import io.pinlog.worker.deploy.plan.BindingEditor.Entry;
import io.pinlog.worker.deploy.plan.Conflicts.Reason;
import io.pinlog.worker.deploy.plan.DeployDraft.Mode;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Binds the code of a deployed JAR. The cells that it takes depend only on versions, schemas and
 * flags. Fingerprints decide only whether that needs a flag, now or in a later deploy.
 */
final class DeployBinder {
  private final DeployDraft draft;
  private final Deployment current;
  private final Deployment planned;
  private final ByteString release;
  private final Mode mode;
  private final ReleaseCode code;
  private final BindingEditor table;

  /** By {@link BindingKeys#formatCode}: the lock of the code that a hotfix changes. */
  private final Map<String, Integer> hotfixLocks = new HashMap<>();

  DeployBinder(DeployDraft draft) {
    this.draft = draft;
    current = draft.current;
    planned = draft.planned;
    release = draft.release;
    mode = draft.mode;
    code = draft.code;
    table = draft.table;
  }

  /** Returns the planned deployment, or refuses a conflict that {@code flags} do not decide. */
  Deployment bindRelease(BindFlags flags) {
    Set<BindingKey> keys = planEdits();
    new ProjectorBinder(draft).checkProjectionVersions();
    Map<Cell, Flag> decisions = flags.matchCells(table, keys, draft.conflicts.listCells());
    draft.conflicts.requireDecisions(decisions, release);
    decisions.forEach(this::applyFlag);
    return draft.applyEdits();
  }

  /** Returns the result if the JAR wins every conflict for a cell that it takes. */
  Deployment predictDeployment() {
    planEdits();
    return draft.applyEdits();
  }

  List<String> listWarnings() {
    return draft.warnings;
  }

  private Set<BindingKey> planEdits() {
    Set<BindingKey> keys = listDeclaredKeys();
    resumeReleases();
    new InheritedHandlers(current, planned, code, table)
        .bindNewVersions(release, keys, draft.conflicts);
    if (mode == Mode.RAMP && isRunningRamp()) {
      return keys;
    }
    Map<String, Set<Cell>> cellsByCode = new LinkedHashMap<>();
    for (BindingKey key : keys) {
      cellsByCode
          .computeIfAbsent(BindingKeys.formatCode(key), _ -> new TreeSet<>(Cell.ORDER))
          .addAll(table.listRunnableCells(key));
    }
    Map<Cell, Entry> entries = table.listEntries();
    entries.forEach(
        (cell, entry) -> {
          Set<Cell> cells = cellsByCode.get(BindingKeys.formatCode(cell.key()));
          if (cells != null) {
            cells.add(cell);
          } else {
            checkOmission(cell, entry);
          }
        });
    cellsByCode.forEach((name, cells) -> planCode(name, cells, keys));
    if (mode == Mode.RAMP) {
      table.setRampRelease(release);
    }
    return keys;
  }

  /** A release whose parked streams resume must also convert and project their events again. */
  private void resumeReleases() {
    Set<ByteString> resumed = new HashSet<>();
    DeploymentEditor before = new DeploymentEditor(current);
    DeploymentEditor after = new DeploymentEditor(planned);
    before.listVersions().stream()
        .filter(key -> before.isSuspended(key) && !after.isSuspended(key))
        .forEach(key -> resumed.add(after.getAssignment(key).getRelease()));
    table
        .listEntries()
        .forEach(
            (cell, entry) -> {
              if (!entry.isActive() && resumed.contains(entry.release())) {
                table.setEntry(cell, new Entry(entry.release(), BindingState.BINDING_WITHDRAWN, 0));
              }
            });
  }

  /** A change of the percentage, and above all a pause, neither binds nor conflicts. */
  private boolean isRunningRamp() {
    return draft.histories.isSameRamp(release, table.getRampRelease())
        && planned.getStreamTypesList().stream()
            .allMatch(
                type ->
                    DeploymentEditor.getStreamType(current, type.getStreamType()).getRampVersion()
                        == type.getRampVersion());
  }

  /** A type that shares another type's handler follows that handler, also from another JAR. */
  private Set<BindingKey> listDeclaredKeys() {
    Set<BindingKey> keys = new LinkedHashSet<>(code.listKeys(release));
    current.getBindingTable().getBindingsList().stream()
        .filter(binding -> binding.getKey().getKind() == BindingKind.BINDING_HANDLER)
        .filter(binding -> code.hasCode(release, binding.getKey()))
        .filter(
            binding ->
                code.findEffect(release, binding.getKey())
                    .map(EffectManifest::getStreamType)
                    .equals(
                        code.findEffect(binding.getRelease(), binding.getKey())
                            .map(EffectManifest::getStreamType)))
        .forEach(binding -> keys.add(binding.getKey()));
    return keys;
  }

  /** Plans the cells of one handler, converter or projector that the JAR has. */
  private void planCode(String name, Set<Cell> cells, Set<BindingKey> declaredKeys) {
    List<Cell> declared =
        cells.stream()
            .filter(cell -> declaredKeys.contains(cell.key()) && !cell.isPending())
            .toList();
    if (declared.isEmpty()) {
      return;
    }
    draft.checkRemovedFix(declared);
    String streamType = declared.getFirst().key().getStreamType();
    int startVersion = getStartVersion(planned, streamType);
    boolean isChanged = declared.stream().anyMatch(this::changesStartVersion);
    boolean hasHigherVersion = table.listVersions(streamType).higher(startVersion) != null;
    if (mode == Mode.FULL && isChanged && hasHigherVersion) {
      hotfixLocks.put(name, startVersion + 1);
    }
    boolean takesAllCells = mode == Mode.RAMP && addsEventsWithOtherRows(declared);
    Set<Cell> taken = new HashSet<>();
    declared.stream().filter(cell -> takesAllCells || takesCell(cell)).forEach(taken::add);
    for (Cell cell : cells) {
      Entry entry = table.findEntry(cell);
      if (taken.contains(cell)) {
        int lock =
            entry == null || (mode == Mode.FULL && !hasHigherVersion)
                ? 0
                : entry.minLockedVersion();
        draft.edits.put(
            cell, Optional.of(new Entry(release, hotfixLocks.getOrDefault(name, lock))));
        if (entry != null) {
          checkReplacement(cell, entry);
        }
      } else if (entry != null) {
        planUntakenCell(cell, entry, declaredKeys, isChanged, takesAllCells);
      }
    }
  }

  private void planUntakenCell(
      Cell cell,
      Entry entry,
      Set<BindingKey> declaredKeys,
      boolean isChanged,
      boolean takesAllCells) {
    boolean isHotfix = hotfixLocks.containsKey(BindingKeys.formatCode(cell.key()));
    if (cell.isPending()) {
      endPassedRamp(cell, entry, declaredKeys);
    } else if (declaredKeys.contains(cell.key())) {
      planRemainingCell(cell, entry, isHotfix);
    } else if (cell.isProjector() && (mode == Mode.FULL || takesAllCells)) {
      new ProjectorBinder(draft).planDroppedEvent(cell, entry, isChanged);
    } else if (cell.isHandler()) {
      planDroppedRequest(cell, entry, isHotfix);
    }
  }

  private boolean changesStartVersion(Cell cell) {
    Entry entry = table.findEntry(cell);
    return cell.version() <= getStartVersion(planned, cell.key().getStreamType())
        && (entry == null || !code.haveSameCode(release, entry.release(), cell.key()));
  }

  private boolean takesCell(Cell cell) {
    Entry entry = table.findEntry(cell);
    if (entry == null) {
      return true;
    } else if (!cell.isHandler()) {
      return mode == Mode.FULL
          || (mode == Mode.RAMP && isAddition(cell, entry))
          || entry.state() == BindingState.BINDING_SUSPENDED;
    } else if (isOwnVersion(cell)) {
      return true;
    }
    boolean isReplaceable =
        entry.isActive()
            ? mode == Mode.FULL && followsStartVersion(cell, entry)
            : mode != Mode.OUTDATED;
    return isReplaceable && code.canReadResults(current, cell, release);
  }

  /**
   * Returns whether no full deploy has bound or kept the code of {@code cell}. The live rows of a
   * projection version that is being replaced keep their projector.
   */
  private boolean isAddition(Cell cell, Entry entry) {
    return !code.listKeys(current.getCurrentRelease()).contains(cell.key())
        && (!entry.isActive() || isUnfinishedRamp(entry.release()))
        && (!cell.isProjector()
            || current.getProjectionsList().stream()
                .map(projection -> BindingKeys.createProjectorKey(projection, "", 0))
                .anyMatch(ReleaseCode.getMainKey(cell.key())::equals));
  }

  /** Returns whether {@code other} has a logic version that no full deploy has reached. */
  private boolean isUnfinishedRamp(ByteString other) {
    return current.getStreamTypesList().stream()
        .anyMatch(
            type -> code.getHighestVersion(other, type.getStreamType()) > type.getStartVersion());
  }

  /** Returns whether the JAR is the latest code for the version of a handler's {@code cell}. */
  private boolean isOwnVersion(Cell cell) {
    String streamType = cell.key().getStreamType();
    int startVersion = getStartVersion(planned, streamType);
    if (Deployments.findReplayAssignment(current, streamType, cell.version()) == null) {
      return true;
    }
    return switch (mode) {
      case FULL -> cell.version() <= startVersion;
      case RAMP ->
          cell.version() == code.getHighestVersion(release, streamType)
              && (cell.version() > startVersion
                  || (cell.version() == startVersion
                      && code.getHighestVersion(current.getCurrentRelease(), streamType) == 0));
      case OUTDATED ->
          cell.version() == startVersion && startVersion > getStartVersion(current, streamType);
    };
  }

  /** A higher version without a handler of its own shares that of the start version. */
  private boolean followsStartVersion(Cell cell, Entry entry) {
    Entry start =
        table.findEntry(cell.withVersion(getStartVersion(current, cell.key().getStreamType())));
    return start != null
        && start.release().equals(entry.release())
        && code.getHighestVersion(entry.release(), cell.key().getStreamType()) < cell.version();
  }

  private void checkReplacement(Cell cell, Entry entry) {
    if (code.haveSameCode(release, entry.release(), cell.key())
        && code.haveSameMembers(release, entry.release(), cell.key())) {
      return;
    } else if (!entry.isActive()) {
      draft.checkWithdrawnFix(cell, entry);
      return;
    }
    draft.checkLock(cell, entry);
    draft.checkStaleness(cell, entry);
    if (draft.isFromHigherVersion(cell, entry)) {
      draft.conflicts.addConflict(cell, Reason.HOTFIX, entry.release());
    }
  }

  /** Plans a cell whose key the JAR declares, but which it does not take. */
  private void planRemainingCell(Cell cell, Entry entry, boolean isHotfix) {
    // The reversal of a takeover would take the same code away again.
    if (code.haveSameCode(release, entry.release(), cell.key()) && !(isHotfix && hasShadow())) {
      return;
    }
    if (mode == Mode.OUTDATED && changesOutdatedCode(cell, entry)) {
      draft.conflicts.addConflict(cell, Reason.OUTDATED, entry.release());
    } else if (mode == Mode.RAMP && !cell.isHandler()) {
      draft.recordPendingCode(cell, entry);
    } else if (isHotfix && isScheduled(cell)) {
      if (code.canReadResults(current, cell, release)) {
        draft.conflicts.addConflict(cell, Reason.HOTFIX, entry.release());
      } else {
        draft.warnOfMissedChange(cell, entry);
      }
    }
  }

  /** An outdated JAR has old code for most keys, so only new code can be a fix. */
  private boolean changesOutdatedCode(Cell cell, Entry entry) {
    String streamType = cell.key().getStreamType();
    int version = code.getHighestVersion(release, streamType);
    VersionAssignment replaced = Deployments.findReplayAssignment(current, streamType, version);
    return cell.version() <= version
        && !code.haveSameClasses(release, entry.release(), cell.key())
        && !draft.histories.isKnown(release, cell.key())
        && (replaced == null || !code.haveSameClasses(release, replaced.getRelease(), cell.key()));
  }

  private void endPassedRamp(Cell cell, Entry entry, Set<BindingKey> declaredKeys) {
    if (mode == Mode.FULL && isPassed(cell)) {
      draft.edits.put(cell, Optional.empty());
      if (declaredKeys.contains(cell.key())) {
        draft.checkStaleness(cell.withVersion(BindingKeys.ALL_VERSIONS), entry);
      }
    }
  }

  /** The handler no longer reads the request of {@code cell}, which stays on its release. */
  private void planDroppedRequest(Cell cell, Entry entry, boolean isHotfix) {
    if (isOwnVersion(cell)) {
      draft.checkLock(cell, entry);
      if (entry.isActive() && isSucceeded(cell)) {
        draft.checkStaleness(cell, entry);
      }
      if (mode == Mode.FULL && code.haveSameCode(release, entry.release(), cell.key())) {
        draft.edits.put(cell, Optional.of(entry.withLock(0)));
      }
    } else if (isHotfix && isScheduled(cell)) {
      draft.warnOfMissedChange(cell, entry);
    }
  }

  /** Returns whether new streams leave the handler of {@code cell} for that of the JAR. */
  private boolean isSucceeded(Cell cell) {
    String streamType = cell.key().getStreamType();
    int startVersion = getStartVersion(current, streamType);
    boolean isNew = Deployments.findReplayAssignment(current, streamType, cell.version()) == null;
    int version = isNew ? startVersion : cell.version();
    return version >= startVersion
        && version < draft.getJarVersion(cell.key())
        && isScheduled(cell.withVersion(version));
  }

  /** Two projectors cannot share rows of different shapes, so the ramp's takes them all. */
  private boolean addsEventsWithOtherRows(List<Cell> declared) {
    Cell main = declared.getFirst();
    Entry entry = table.findEntry(main);
    return main.isProjector()
        && entry != null
        && !code.getRowShape(release, main.key())
            .equals(code.getRowShape(entry.release(), main.key()))
        && declared.stream().anyMatch(this::takesCell);
  }

  /** Checks a cell of a handler, converter or projector that the JAR lacks. */
  private void checkOmission(Cell cell, Entry entry) {
    if (cell.isPending() && mode == Mode.FULL && isPassed(cell)) {
      draft.edits.put(cell, Optional.empty());
      Cell running = cell.withVersion(BindingKeys.ALL_VERSIONS);
      Entry bound = table.findEntry(running);
      if (!cell.isProjector()
          && bound != null
          && !code.haveSameCode(bound.release(), entry.release(), cell.key())) {
        draft.conflicts.addConflict(running, Reason.OMISSION, entry.release());
      }
    }
  }

  private boolean hasShadow() {
    return planned.getStreamTypesList().stream()
        .flatMap(type -> Deployments.listAssignments(type).stream())
        .anyMatch(
            assignment ->
                !assignment.getShadowRelease().isEmpty()
                    && !assignment.getRelease().equals(release));
  }

  private boolean isPassed(Cell pending) {
    return pending.version() <= getStartVersion(planned, pending.key().getStreamType());
  }

  private boolean isScheduled(Cell cell) {
    return Deployments.findAssignment(planned, cell.key().getStreamType(), cell.version()) != null
        && code.canSchedule(planned, cell);
  }

  /** Whatever a flag keeps from the JAR is locked, so that the next deploy asks again. */
  private void applyFlag(Cell cell, Flag flag) {
    Entry entry = table.findEntry(cell);
    boolean isJar = flag.release().equals(release);
    Entry result;
    if (flag.action() == BindFlags.Action.UNBIND) {
      result = null;
    } else if (flag.action() == BindFlags.Action.KEEP) {
      if (entry == null && cell.isHandler()) {
        return;
      }
      result =
          entry != null && draft.edits.containsKey(cell)
              ? new Entry(entry.release(), BindFlags.PINNED)
              : entry;
    } else if (code.hasCode(flag.release(), cell.key())) {
      int hotfixLock = hotfixLocks.getOrDefault(BindingKeys.formatCode(cell.key()), 0);
      boolean isDefault = isJar && (mode == Mode.FULL || draft.edits.containsKey(cell));
      result = new Entry(flag.release(), isDefault ? hotfixLock : BindFlags.PINNED);
    } else if (cell.isProjector() && (!isJar || draft.conflicts.listCells().contains(cell))) {
      // The flag gives the projector to a release that does not read this event.
      result = null;
    } else if (isJar && entry != null && !draft.edits.containsKey(cell)) {
      result = entry.withLock(0);
    } else {
      return;
    }
    draft.edits.put(cell, Optional.ofNullable(result));
  }
}
