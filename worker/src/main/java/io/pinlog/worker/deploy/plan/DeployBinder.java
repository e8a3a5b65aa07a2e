package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.BindingKeys;
import io.pinlog.api.Deployments;
import io.pinlog.api.v1.BindingKey;
import io.pinlog.api.v1.BindingKind;
import io.pinlog.api.v1.BindingState;
import io.pinlog.api.v1.DeployOptions;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.EffectManifest;
import io.pinlog.api.v1.VersionAssignment;
import io.pinlog.worker.deploy.plan.BindFlags.Flag;
import io.pinlog.worker.deploy.plan.BindingEditor.Cell;
import io.pinlog.worker.deploy.plan.BindingEditor.Entry;
import io.pinlog.worker.deploy.plan.CodeHistories.Predecessor;
import io.pinlog.worker.deploy.plan.Conflicts.Reason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Binds the code of a deployed JAR. The cells that it takes depend only on versions, schemas and
 * flags. Fingerprints decide only whether that needs a flag, now or in a later deploy.
 */
final class DeployBinder {
  private enum Mode {
    /** The JAR becomes the current release. */
    FULL,
    RAMP,
    /** New streams of some type start on a higher version than the JAR has. */
    OUTDATED
  }

  private final Deployment current;
  private final Deployment planned;
  private final ByteString release;
  private final Mode mode;
  private final ReleaseCode code;
  private final CodeHistories histories;
  private final BindingEditor table;
  private final Conflicts conflicts = new Conflicts();
  private final List<String> warnings = new ArrayList<>();

  /** What the deploy does without flags. An empty value unbinds the cell. */
  private final Map<Cell, Optional<Entry>> edits = new TreeMap<>(Cell.ORDER);

  /** By {@link BindingKeys#formatCode}: the lock of the code that a hotfix changes. */
  private final Map<String, Integer> hotfixLocks = new HashMap<>();

  /** {@code planned} has the versions after the deploy, and the table of {@code current}. */
  DeployBinder(
      Deployment current,
      Deployment planned,
      DeployOptions options,
      ReleaseCode code,
      CodeHistories histories) {
    this.current = current;
    this.planned = planned;
    this.code = code;
    this.histories = histories;
    release = options.getRelease();
    table = new BindingEditor(planned, current.getBindingTable());
    if (DeployPlanner.isRamp(options)) {
      mode = Mode.RAMP;
    } else {
      mode = planned.getCurrentRelease().equals(release) ? Mode.FULL : Mode.OUTDATED;
    }
  }

  /** Returns the planned deployment, or refuses a conflict that {@code flags} do not decide. */
  Deployment bindRelease(BindFlags flags) {
    Set<BindingKey> keys = planEdits();
    Map<Cell, Flag> decisions = flags.matchCells(table, keys, conflicts.listCells());
    conflicts.requireDecisions(decisions.keySet(), release);
    decisions.forEach(this::applyFlag);
    return applyEdits();
  }

  /** Returns the result if the JAR wins every conflict for a cell that it takes. */
  Deployment predictDeployment() {
    planEdits();
    return applyEdits();
  }

  List<String> listWarnings() {
    return warnings;
  }

  private Set<BindingKey> planEdits() {
    Set<BindingKey> keys = listDeclaredKeys();
    resumeReleases();
    new InheritedHandlers(current, planned, code, table).bindNewVersions(release, keys, conflicts);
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
    return table.getRampRelease().equals(release)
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
        edits.put(cell, Optional.of(new Entry(release, hotfixLocks.getOrDefault(name, lock))));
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
      planDroppedEvent(cell, entry, isChanged);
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
          || (mode == Mode.RAMP && isAddition(cell))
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

  /** The live rows of a projection version that is being replaced keep their projector. */
  private boolean isAddition(Cell cell) {
    return !code.listKeys(current.getCurrentRelease()).contains(cell.key())
        && (!cell.isProjector()
            || current.getProjectionsList().stream()
                .map(projection -> BindingKeys.createProjectorKey(projection, "", 0))
                .anyMatch(ReleaseCode.getMainKey(cell.key())::equals));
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

  private boolean isFromHigherVersion(Cell cell, Entry entry) {
    return code.getHighestVersion(entry.release(), cell.key().getStreamType())
        > getJarVersion(cell.key());
  }

  /** A JAR without logic of the key's type counts as one of the start version. */
  private int getJarVersion(BindingKey key) {
    int version = code.getHighestVersion(release, key.getStreamType());
    return version > 0 ? version : getStartVersion(planned, key.getStreamType());
  }

  private boolean isLocked(Cell cell, Entry entry) {
    return entry.minLockedVersion() > 0
        && Math.max(getJarVersion(cell.key()), BindFlags.PINNED) >= entry.minLockedVersion();
  }

  private void checkReplacement(Cell cell, Entry entry) {
    if (!entry.isActive() || code.haveSameCode(release, entry.release(), cell.key())) {
      return;
    }
    checkLock(cell, entry);
    checkStaleness(cell, entry);
    if (isFromHigherVersion(cell, entry)) {
      conflicts.addConflict(cell, Reason.HOTFIX, entry.release());
    }
  }

  private void checkStaleness(Cell cell, Entry entry) {
    if (histories.hasStaleClasses(release, entry.release(), cell.key())) {
      conflicts.addConflict(cell, Reason.STALE, entry.release());
    } else if (histories.hasOlderLibraries(release, entry.release(), cell.key())) {
      conflicts.addConflict(cell, Reason.STALE_LIBRARIES, entry.release());
    }
  }

  private void checkLock(Cell cell, Entry entry) {
    if (isLocked(cell, entry) && !code.haveSameCode(release, entry.release(), cell.key())) {
      conflicts.addConflict(cell, Reason.LOCK, entry.release());
    }
  }

  /** Plans a cell whose key the JAR declares, but which it does not take. */
  private void planRemainingCell(Cell cell, Entry entry, boolean isHotfix) {
    // The reversal of a takeover would take the same code away again.
    if (code.haveSameCode(release, entry.release(), cell.key()) && !(isHotfix && hasShadow())) {
      return;
    }
    if (mode == Mode.OUTDATED && changesOutdatedCode(cell, entry)) {
      conflicts.addConflict(cell, Reason.OUTDATED, entry.release());
    } else if (mode == Mode.RAMP && !cell.isHandler()) {
      recordPendingCode(cell, entry);
    } else if (isHotfix && isScheduled(cell)) {
      if (code.canReadResults(current, cell, release)) {
        conflicts.addConflict(cell, Reason.HOTFIX, entry.release());
      } else {
        warnOfMissedChange(cell, entry);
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
        && !histories.isKnown(release, cell.key())
        && (replaced == null || !code.haveSameClasses(release, replaced.getRelease(), cell.key()));
  }

  /** Remembers a ramp's change, so that the deploy that ends the ramp cannot drop it unnoticed. */
  private void recordPendingCode(Cell cell, Entry entry) {
    String streamType = cell.key().getStreamType();
    int version = code.getHighestVersion(release, streamType);
    if (version > getStartVersion(planned, streamType)
        && !histories.isIncluded(release, entry.release(), cell.key())) {
      Entry earlier = table.findEntry(cell.withVersion(version));
      if (earlier == null || !histories.hasStaleClasses(release, earlier.release(), cell.key())) {
        edits.put(cell.withVersion(version), Optional.of(new Entry(release, 0)));
      }
    }
  }

  private void endPassedRamp(Cell cell, Entry entry, Set<BindingKey> declaredKeys) {
    if (mode == Mode.FULL && isPassed(cell)) {
      edits.put(cell, Optional.empty());
      if (declaredKeys.contains(cell.key())) {
        checkStaleness(cell.withVersion(BindingKeys.ALL_VERSIONS), entry);
      }
    }
  }

  /** The handler no longer reads the request of {@code cell}, which stays on its release. */
  private void planDroppedRequest(Cell cell, Entry entry, boolean isHotfix) {
    if (isOwnVersion(cell)) {
      checkLock(cell, entry);
      if (entry.isActive() && isSucceeded(cell)) {
        checkStaleness(cell, entry);
      }
      if (mode == Mode.FULL && code.haveSameCode(release, entry.release(), cell.key())) {
        edits.put(cell, Optional.of(entry.withLock(0)));
      }
    } else if (isHotfix && isScheduled(cell)) {
      warnOfMissedChange(cell, entry);
    }
  }

  /** Returns whether new streams leave the handler of {@code cell} for that of the JAR. */
  private boolean isSucceeded(Cell cell) {
    String streamType = cell.key().getStreamType();
    int startVersion = getStartVersion(current, streamType);
    boolean isNew = Deployments.findReplayAssignment(current, streamType, cell.version()) == null;
    int version = isNew ? startVersion : cell.version();
    return version >= startVersion
        && version < getJarVersion(cell.key())
        && isScheduled(cell.withVersion(version));
  }

  /** The JAR's projector ignores on purpose what its logic stores, and what it used to read. */
  private void planDroppedEvent(Cell cell, Entry entry, boolean isChanged) {
    BindingKey key = cell.key();
    Cell mainCell = new Cell(ReleaseCode.getMainKey(key), BindingKeys.ALL_VERSIONS);
    Entry main = table.findEntry(mainCell);
    boolean isSuspended = entry.state() == BindingState.BINDING_SUSPENDED;
    boolean isKept;
    if (mode != Mode.FULL) {
      isKept = false;
    } else if (code.storesEvent(release, key)) {
      isKept = entry.isActive() && isFromHigherVersion(cell, entry);
    } else if (isSuspended) {
      isKept =
          DeploymentEditor.getStreamType(planned, key.getStreamType()).getSuspendedVersionsCount()
              > 0;
    } else {
      isKept =
          isFromHigherVersion(cell, entry)
              || !entry.isActive()
              || main == null
              || !main.release().equals(entry.release());
    }
    if (!isKept) {
      edits.put(cell, Optional.empty());
    } else if (isSuspended) {
      return;
    } else if (!code.getRowShape(release, key).equals(code.getRowShape(entry.release(), key))) {
      conflicts.addConflict(cell, Reason.ROW_SHAPE, entry.release());
    } else if (isChanged && isFromHigherVersion(cell, entry)) {
      warnOfMissedChange(cell, entry);
    }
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
      edits.put(cell, Optional.empty());
      Cell running = cell.withVersion(BindingKeys.ALL_VERSIONS);
      Entry bound = table.findEntry(running);
      if (!cell.isProjector()
          && bound != null
          && !code.haveSameCode(bound.release(), entry.release(), cell.key())) {
        conflicts.addConflict(running, Reason.OMISSION, entry.release());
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

  private void warnOfMissedChange(Cell cell, Entry entry) {
    warnings.add(
        "Warning: %s%s stays on release %s, because the JAR's code has other schemas. Merge the change into that version's JAR."
            .formatted(
                BindingKeys.formatKey(cell.key()),
                BindingKeys.formatVersions(cell.version(), cell.version()),
                ReleaseCode.formatRelease(entry.release())));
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
          entry != null && edits.containsKey(cell)
              ? new Entry(entry.release(), BindFlags.PINNED)
              : entry;
    } else if (code.hasCode(flag.release(), cell.key())) {
      int hotfixLock = hotfixLocks.getOrDefault(BindingKeys.formatCode(cell.key()), 0);
      boolean isDefault = isJar && (mode == Mode.FULL || edits.containsKey(cell));
      result = new Entry(flag.release(), isDefault ? hotfixLock : BindFlags.PINNED);
    } else if (cell.isProjector() && (!isJar || conflicts.listCells().contains(cell))) {
      // The flag gives the projector to a release that does not read this event.
      result = null;
    } else if (isJar && entry != null && !edits.containsKey(cell)) {
      result = entry.withLock(0);
    } else {
      return;
    }
    edits.put(cell, Optional.ofNullable(result));
  }

  private Deployment applyEdits() {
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

  private void recordHistory(BindingKey key, Map<Cell, Entry> entries) {
    int version = getJarVersion(key);
    Set<Predecessor> predecessors = new LinkedHashSet<>();
    entries.forEach(
        (cell, entry) -> {
          boolean isHigher = isFromHigherVersion(cell, entry);
          // A new request, or a ramp's pending code, takes no cell from the code that it succeeds.
          if (entry.isActive()
              && (isBoundToJar(cell) || (cell.version() <= version && !isHigher))) {
            predecessors.add(
                new Predecessor(
                    entry.release(), isBoundToJar(cell), isHigher || isLocked(cell, entry)));
          }
        });
    histories.recordDeploy(release, key, predecessors);
  }

  private boolean isBoundToJar(Cell cell) {
    return edits
        .getOrDefault(cell, Optional.empty())
        .filter(entry -> entry.release().equals(release))
        .isPresent();
  }

  private static int getStartVersion(Deployment deployment, String streamType) {
    return DeploymentEditor.getStreamType(deployment, streamType).getStartVersion();
  }
}
