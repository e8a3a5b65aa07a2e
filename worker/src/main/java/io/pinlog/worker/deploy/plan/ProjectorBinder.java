package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.BindingKeys;
import io.pinlog.api.v1.BindingKey;
import io.pinlog.api.v1.BindingState;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.ProjectionManifest;
import io.pinlog.worker.deploy.plan.BindingEditor.Cell;
import io.pinlog.worker.deploy.plan.BindingEditor.Entry;
import io.pinlog.worker.deploy.plan.CodeHistories.Predecessor;
import io.pinlog.worker.deploy.plan.Conflicts.Reason;
import io.pinlog.worker.deploy.plan.DeployDraft.Mode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The parts of a deploy that concern only projectors: dropped events, and changes of version. */
final class ProjectorBinder {
  private final DeployDraft draft;
  private final ByteString release;
  private final ReleaseCode code;
  private final BindingEditor table;

  ProjectorBinder(DeployDraft draft) {
    this.draft = draft;
    release = draft.release;
    code = draft.code;
    table = draft.table;
  }

  /** Another projection version has other keys, but its projector is a change like any other. */
  void checkProjectionVersions() {
    if (code.getManifest(release).getProjectionsCount() == 0) {
      return;
    }
    BindingEditor edited = table.copy();
    draft.edits.forEach((cell, edit) -> edited.setEntry(cell, edit.orElse(null)));
    Deployment next =
        ProjectorBindings.declareProjections(
            draft.current,
            edited.buildDeployment(),
            ProjectorBindings.Retention.IF_WITHDRAWN,
            code);
    for (ProjectionManifest own : code.getManifest(release).getProjectionsList()) {
      Cell ownCell = new Cell(BindingKeys.createProjectorKey(own, "", 0), BindingKeys.ALL_VERSIONS);
      Cell before = ProjectorBindings.findMainCell(draft.current, own.getName()).orElse(ownCell);
      Entry entry = table.findEntry(before);
      if (entry == null || before.equals(ownCell) || draft.mode == Mode.OUTDATED) {
        continue;
      }
      if (ProjectorBindings.findMainCell(next, own.getName()).filter(ownCell::equals).isPresent()) {
        checkSuccessor(before, ownCell);
      } else if (draft.mode == Mode.RAMP) {
        draft.recordPendingCode(before, entry);
      } else if (!code.haveSameCode(release, draft.current.getCurrentRelease(), before.key())) {
        draft.edits.put(before, Optional.of(entry.withLock(draft.getJarVersion(before.key()) + 1)));
        draft.warnOfMissedChange(before, entry);
      }
    }
  }

  /** The JAR's projector ignores on purpose what its logic stores, and what it used to read. */
  void planDroppedEvent(Cell cell, Entry entry, boolean isChanged) {
    BindingKey key = cell.key();
    Cell mainCell = new Cell(ReleaseCode.getMainKey(key), BindingKeys.ALL_VERSIONS);
    Entry main = table.findEntry(mainCell);
    boolean isSuspended = entry.state() == BindingState.BINDING_SUSPENDED;
    boolean isKept;
    if (draft.mode != Mode.FULL) {
      isKept = false;
    } else if (code.storesEvent(release, key)) {
      isKept = entry.isActive() && draft.isFromHigherVersion(cell, entry);
    } else if (isSuspended) {
      isKept =
          DeploymentEditor.getStreamType(draft.planned, key.getStreamType())
                  .getSuspendedVersionsCount()
              > 0;
    } else {
      isKept =
          draft.isFromHigherVersion(cell, entry)
              || !entry.isActive()
              || main == null
              || !main.release().equals(entry.release());
    }
    if (!isKept) {
      draft.edits.put(cell, Optional.empty());
    } else if (isSuspended) {
      return;
    } else if (!code.getRowShape(release, key).equals(code.getRowShape(entry.release(), key))) {
      draft.conflicts.addConflict(cell, Reason.ROW_SHAPE, entry.release());
    } else if (isChanged && draft.isFromHigherVersion(cell, entry)) {
      draft.warnOfMissedChange(cell, entry);
    }
  }

  /** Compares the JAR's projector with the running and the pending ones of another version. */
  private void checkSuccessor(Cell before, Cell successor) {
    List<Predecessor> predecessors = new ArrayList<>();
    table
        .listEntries()
        .forEach(
            (cell, entry) -> {
              if (!cell.key().equals(before.key())
                  || !entry.isActive()
                  || cell.version() > draft.getJarVersion(cell.key())) {
                return;
              }
              boolean isLocked = draft.isLocked(cell, entry);
              predecessors.add(
                  new Predecessor(entry.release(), true, isLocked, /* isChecked= */ true));
              if (isLocked
                  || draft.histories.hasStaleClasses(release, entry.release(), cell.key())
                  || draft
                      .histories
                      .findStaleMember(release, entry.release(), cell.key())
                      .isPresent()
                  || draft.histories.hasOlderLibraries(release, entry.release(), cell.key())) {
                draft.conflicts.addConflict(successor, Reason.PROJECTION_VERSION, entry.release());
              }
            });
    draft.otherPredecessors.put(BindingKeys.formatCode(successor.key()), predecessors);
  }
}
