package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.BindingKeys;
import io.pinlog.api.Deployments;
import io.pinlog.api.v1.Binding;
import io.pinlog.api.v1.BindingKey;
import io.pinlog.api.v1.BindingKind;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.LogicManifest;
import io.pinlog.worker.deploy.plan.BindingEditor.Cell;
import io.pinlog.worker.deploy.plan.BindingEditor.Entry;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Gives each logic version that a deploy adds the handlers that its JAR may omit. */
record InheritedHandlers(
    Deployment current, Deployment planned, ReleaseCode code, BindingEditor table) {
  void bindNewVersions(ByteString release, Set<BindingKey> declaredKeys, Conflicts conflicts) {
    List<Binding> handlers =
        current.getBindingTable().getBindingsList().stream()
            .filter(binding -> binding.getKey().getKind() == BindingKind.BINDING_HANDLER)
            .toList();
    Set<BindingKey> keys = new TreeSet<>(BindingKeys.ORDER);
    handlers.forEach(binding -> keys.add(binding.getKey()));
    for (LogicManifest logic : code.getManifest(release).getLogicList()) {
      String streamType = logic.getStreamType();
      if (Deployments.findReplayAssignment(current, streamType, logic.getLogicVersion()) != null) {
        continue;
      }
      for (BindingKey key : keys) {
        if (key.getStreamType().equals(streamType)) {
          inheritHandler(
              new Cell(key, logic.getLogicVersion()), declaredKeys.contains(key), conflicts);
        }
      }
      listSharedHandlers(streamType, handlers)
          .forEach(
              (key, owner) -> {
                Cell cell = new Cell(key, logic.getLogicVersion());
                if (table.findEntry(cell) == null
                    && !declaredKeys.contains(key)
                    && code.canSchedule(planned, cell)) {
                  table.setEntry(cell, new Entry(owner, 0));
                }
              });
    }
  }

  /** Copies the entry of the start version, or else that of the highest version that has one. */
  private void inheritHandler(Cell cell, boolean isDeclared, Conflicts conflicts) {
    String streamType = cell.key().getStreamType();
    int startVersion = DeploymentEditor.getStreamType(current, streamType).getStartVersion();
    Entry inherited = table.findEntry(cell.withVersion(startVersion));
    for (int version : table.listVersions(streamType).reversed()) {
      Entry entry = table.findEntry(cell.withVersion(version));
      if (entry == null || Deployments.findReplayAssignment(current, streamType, version) == null) {
        continue;
      }
      if (inherited == null) {
        inherited = entry;
      } else if (!isDeclared
          && version > startVersion
          && version < cell.version()
          && entry.isActive()
          && code.canSchedule(planned, cell)
          && !code.haveSameCode(entry.release(), inherited.release(), cell.key())) {
        conflicts.addConflict(cell, Conflicts.Reason.OMISSION, entry.release());
      }
    }
    table.setEntry(cell, inherited);
  }

  /** Returns the handlers of other types, as keys of {@code streamType}. */
  private Map<BindingKey, ByteString> listSharedHandlers(
      String streamType, List<Binding> handlers) {
    Map<BindingKey, ByteString> owners = new LinkedHashMap<>();
    for (Binding binding : handlers) {
      String ownType = binding.getKey().getStreamType();
      int startVersion = DeploymentEditor.getStreamType(current, ownType).getStartVersion();
      if (binding.getMinVersion() <= startVersion && startVersion <= binding.getMaxVersion()) {
        owners.putIfAbsent(
            binding.getKey().toBuilder().setStreamType(streamType).build(), binding.getRelease());
      }
    }
    return owners;
  }
}
