package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.BindingKeys;
import io.pinlog.api.v1.Binding;
import io.pinlog.api.v1.BindingKey;
import io.pinlog.api.v1.BindingState;
import io.pinlog.api.v1.Deployment;
import io.pinlog.worker.deploy.plan.BindingEditor.Cell;
import io.pinlog.worker.deploy.plan.BindingEditor.Entry;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Restores an earlier table, for a rollback or the reversal of a takeover. */
final class RollbackBinder {
  private final Deployment planned;
  private final Deployment target;
  private final BindingEditor restored;
  private final BindingEditor table;
  private final ReleaseCode code;

  /**
   * Prepares to restore the table of {@code target}, except the entries of retired releases.
   *
   * @param planned has the versions after the rollback, and the table before it
   */
  RollbackBinder(
      Deployment planned, Deployment target, Predicate<ByteString> isRetained, ReleaseCode code) {
    this.planned = planned;
    this.target = target;
    this.code = code;
    table = new BindingEditor(planned, planned.getBindingTable());
    restored = new BindingEditor(planned, target.getBindingTable());
    restored
        .listEntries()
        .forEach(
            (cell, entry) ->
                restored.setEntry(
                    cell, isRetained.test(entry.release()) ? entry : table.findEntry(cell)));
  }

  /**
   * Restores the whole table.
   *
   * @param isKept selects the entries that stay whatever the target has
   */
  BindingEditor restoreTable(BiPredicate<Cell, Entry> isKept, boolean park) {
    if (!park) {
      skipOtherRowShapes();
    }
    Map<Cell, Entry> entries = table.listEntries();
    restored
        .listEntries()
        .forEach(
            (cell, entry) -> {
              if (!entries.containsKey(cell)) {
                restoreCell(cell, entry, park);
              }
            });
    entries.forEach(
        (cell, entry) -> {
          if (!isKept.test(cell, entry)) {
            undoEntry(cell, entry, park);
          }
        });
    table.setRampRelease(restored.getRampRelease());
    unifyRowShapes();
    return table;
  }

  /** Restores only the handlers, converters and projectors that are bound to a reverted release. */
  BindingEditor revertReleases(Predicate<ByteString> isReverted) {
    skipOtherRowShapes();
    Set<String> revertedCode = new HashSet<>();
    table
        .listEntries()
        .forEach(
            (cell, entry) -> {
              if (isReverted.test(entry.release())) {
                revertedCode.add(CodeHistories.getName(cell.key()));
                undoEntry(cell, entry, entry.state() == BindingState.BINDING_SUSPENDED);
              }
            });
    restored
        .listEntries()
        .forEach(
            (cell, entry) -> {
              if (table.findEntry(cell) == null
                  && (revertedCode.contains(CodeHistories.getName(cell.key()))
                      || isRampedAgain(cell))) {
                restoreCell(cell, entry, false);
              }
            });
    if (isReverted.test(table.getRampRelease())) {
      table.setRampRelease(restored.getRampRelease());
    }
    unifyRowShapes();
    return table;
  }

  /**
   * No rebuild follows, so the earlier projector would drop the fields that the rows have gained.
   */
  private void skipOtherRowShapes() {
    restored
        .listEntries()
        .forEach(
            (cell, earlier) -> {
              Entry main = cell.isProjector() ? table.findEntry(getMainCell(cell.key())) : null;
              if (main != null
                  && !code.getRowShape(main.release(), cell.key())
                      .equals(code.getRowShape(earlier.release(), cell.key()))) {
                restored.setEntry(cell, null);
              }
            });
  }

  /** Returns whether the takeover had ended the ramp that {@code cell} is pending for. */
  private boolean isRampedAgain(Cell cell) {
    return cell.isPending()
        && cell.version()
            > DeploymentEditor.getStreamType(planned, cell.key().getStreamType()).getStartVersion();
  }

  private void undoEntry(Cell cell, Entry entry, boolean park) {
    Entry earlier = restored.findEntry(cell);
    if (earlier == null && cell.isHandler()) {
      earlier = findStartHandler(cell);
    }
    // The versions that keep running may need what the target had suspended.
    boolean staysInUse =
        !park
            && earlier != null
            && earlier.state() == BindingState.BINDING_SUSPENDED
            && servesRunningVersion(cell, entry.release());
    if (earlier != null && !staysInUse) {
      restoreCell(cell, earlier, park);
    } else if (earlier == null
        && UnboundConverters.joinsDistinctEvents(planned, cell.key(), entry.release(), code)
        && !UnboundConverters.isNeededByWithdrawnVersion(planned, cell.key(), code)) {
      table.setEntry(cell, null);
    } else if (cell.isPending() || (!park && isIgnoredByTarget(cell))) {
      table.setEntry(cell, null);
    } else {
      boolean isSuspended = park || entry.state() == BindingState.BINDING_SUSPENDED;
      table.setEntry(cell, createWithdrawnEntry(cell, entry.release(), isSuspended));
    }
  }

  private boolean servesRunningVersion(Cell cell, ByteString release) {
    return DeploymentEditor.getStreamType(planned, cell.key().getStreamType())
        .getVersionsList()
        .stream()
        .anyMatch(assignment -> assignment.getRelease().equals(release));
  }

  private void restoreCell(Cell cell, Entry earlier, boolean park) {
    if (earlier.isActive()) {
      table.setEntry(cell, earlier);
      return;
    }
    boolean isSuspended =
        earlier.state() == BindingState.BINDING_SUSPENDED
            ? park
                || DeploymentEditor.getStreamType(planned, cell.key().getStreamType())
                        .getSuspendedVersionsCount()
                    > 0
            : park && !isNeededByRunningVersion(cell, earlier.release());
    table.setEntry(cell, createWithdrawnEntry(cell, earlier.release(), isSuspended));
  }

  /** {@code --park} leaves a withdrawn version running if the target has passed or ramps it. */
  private boolean isNeededByRunningVersion(Cell cell, ByteString release) {
    return servesRunningVersion(cell, release)
        || (cell.isProjector()
            && DeploymentEditor.getStreamType(planned, cell.key().getStreamType())
                .getVersionsList()
                .stream()
                .anyMatch(assignment -> code.storesEvent(assignment.getRelease(), cell.key())));
  }

  /** A parked stream runs no effect, and a closed one must finish its own. */
  private static Entry createWithdrawnEntry(Cell cell, ByteString release, boolean isSuspended) {
    return new Entry(
        release,
        isSuspended && !cell.isHandler()
            ? BindingState.BINDING_SUSPENDED
            : BindingState.BINDING_WITHDRAWN,
        0);
  }

  /** A rollback also stops the handlers of a version that it withdraws, if the schemas allow it. */
  private @Nullable Entry findStartHandler(Cell cell) {
    int startVersion =
        DeploymentEditor.getStreamType(target, cell.key().getStreamType()).getStartVersion();
    Entry start = restored.findEntry(cell.withVersion(startVersion));
    return start != null && code.canReadResults(planned, cell, start.release()) ? start : null;
  }

  /** Returns whether the target's projector lacks an event that the target's logic stores. */
  private boolean isIgnoredByTarget(Cell cell) {
    Entry main = cell.isProjector() ? restored.findEntry(getMainCell(cell.key())) : null;
    return main != null && code.storesEvent(main.release(), cell.key());
  }

  /** A withdrawn projector that has to stay keeps all events, if its rows have another shape. */
  private void unifyRowShapes() {
    for (Binding binding : table.buildDeployment().getBindingTable().getBindingsList()) {
      Cell cell = new Cell(binding.getKey(), binding.getMaxVersion());
      Entry main = cell.isProjector() ? table.findEntry(getMainCell(cell.key())) : null;
      ByteString release = binding.getRelease();
      if (main == null
          || cell.isPending()
          || binding.getState() == BindingState.BINDING_SUSPENDED
          || !new Entry(binding).equals(table.findEntry(cell))
          || code.getRowShape(release, cell.key())
              .equals(code.getRowShape(main.release(), cell.key()))) {
        continue;
      }
      BindingKey mainKey = ReleaseCode.getMainKey(cell.key());
      table.listEntries().keySet().stream()
          .filter(other -> ReleaseCode.getMainKey(other.key()).equals(mainKey))
          .forEach(other -> table.setEntry(other, null));
      code.listKeys(release).stream()
          .filter(key -> ReleaseCode.getMainKey(key).equals(mainKey))
          .forEach(
              key -> table.setEntry(new Cell(key, BindingKeys.ALL_VERSIONS), new Entry(binding)));
    }
  }

  private static Cell getMainCell(BindingKey projectorKey) {
    return new Cell(ReleaseCode.getMainKey(projectorKey), BindingKeys.ALL_VERSIONS);
  }
}
