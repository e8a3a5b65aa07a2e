package io.pinlog.worker.deploy.plan;

import com.google.protobuf.ByteString;
import io.pinlog.api.BindingKeys;
import io.pinlog.api.Deployments;
import io.pinlog.api.v1.Binding;
import io.pinlog.api.v1.BindingKey;
import io.pinlog.api.v1.BindingKind;
import io.pinlog.api.v1.BindingState;
import io.pinlog.api.v1.BindingTable;
import io.pinlog.api.v1.Deployment;
import io.pinlog.api.v1.StreamTypeDeployment;
import io.pinlog.api.v1.VersionAssignment;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A binding table with one entry for each key and logic version, instead of ranges. */
final class BindingEditor {
  /** A key under one logic version, or under {@link BindingKeys#ALL_VERSIONS}. */
  record Cell(BindingKey key, int version) {
    static final Comparator<Cell> ORDER =
        Comparator.comparing(Cell::key, BindingKeys.ORDER).thenComparingInt(Cell::version);

    boolean isHandler() {
      return key.getKind() == BindingKind.BINDING_HANDLER;
    }

    boolean isProjector() {
      return key.getKind() == BindingKind.BINDING_PROJECTOR;
    }

    /** Returns whether this is a ramp's converter or projector, which does not run yet. */
    boolean isPending() {
      return !isHandler() && version != BindingKeys.ALL_VERSIONS;
    }

    Cell withVersion(int otherVersion) {
      return new Cell(key, otherVersion);
    }
  }

  record Entry(ByteString release, BindingState state, int minLockedVersion) {
    Entry(ByteString release, int minLockedVersion) {
      this(release, BindingState.BINDING_ACTIVE, minLockedVersion);
    }

    Entry(Binding binding) {
      this(binding.getRelease(), binding.getState(), binding.getMinLockedVersion());
    }

    boolean isActive() {
      return state == BindingState.BINDING_ACTIVE;
    }

    Entry withLock(int version) {
      return new Entry(release, state, version);
    }
  }

  private final Deployment deployment;
  private final Map<String, NavigableSet<Integer>> versionsByType = new HashMap<>();
  private final Map<BindingKey, Map<Integer, Entry>> entriesByKey = new HashMap<>();
  private ByteString rampRelease;

  /** Expands {@code table} for the versions that both it and {@code deployment} have. */
  BindingEditor(Deployment deployment, BindingTable table) {
    this.deployment = deployment;
    rampRelease = table.getRampRelease();
    for (StreamTypeDeployment type : deployment.getStreamTypesList()) {
      versionsByType.put(
          type.getStreamType(),
          new TreeSet<>(
              Deployments.listAssignments(type).stream()
                  .map(VersionAssignment::getLogicVersion)
                  .toList()));
    }
    for (Binding binding : table.getBindingsList()) {
      Entry entry = new Entry(binding);
      Map<Integer, Entry> entries = editEntries(binding.getKey());
      if (binding.getMaxVersion() == BindingKeys.ALL_VERSIONS) {
        entries.put(BindingKeys.ALL_VERSIONS, entry);
      }
      listVersions(binding.getKey().getStreamType())
          .subSet(binding.getMinVersion(), true, binding.getMaxVersion(), true)
          .forEach(version -> entries.put(version, entry));
    }
  }

  BindingEditor copy() {
    return new BindingEditor(deployment, buildDeployment().getBindingTable());
  }

  /** Returns the served and the suspended versions. */
  NavigableSet<Integer> listVersions(String streamType) {
    return versionsByType.getOrDefault(streamType, Collections.emptyNavigableSet());
  }

  /** Returns the cells from which {@code key} can run, with or without an entry. */
  List<Cell> listRunnableCells(BindingKey key) {
    return key.getKind() == BindingKind.BINDING_HANDLER
        ? listVersions(key.getStreamType()).stream().map(version -> new Cell(key, version)).toList()
        : List.of(new Cell(key, BindingKeys.ALL_VERSIONS));
  }

  /** Returns an ordered copy, so the caller may edit the table while it iterates. */
  Map<Cell, Entry> listEntries() {
    Map<Cell, Entry> entries = new LinkedHashMap<>();
    entriesByKey.keySet().stream()
        .sorted(BindingKeys.ORDER)
        .forEach(
            key ->
                editEntries(key)
                    .forEach((version, entry) -> entries.put(new Cell(key, version), entry)));
    return entries;
  }

  @Nullable Entry findEntry(Cell cell) {
    return entriesByKey.getOrDefault(cell.key(), Map.of()).get(cell.version());
  }

  /** A null {@code entry} unbinds the cell. */
  void setEntry(Cell cell, @Nullable Entry entry) {
    if (entry == null) {
      editEntries(cell.key()).remove(cell.version());
    } else {
      editEntries(cell.key()).put(cell.version(), entry);
    }
  }

  private Map<Integer, Entry> editEntries(BindingKey key) {
    return entriesByKey.computeIfAbsent(key, _ -> new TreeMap<>());
  }

  ByteString getRampRelease() {
    return rampRelease;
  }

  void setRampRelease(ByteString release) {
    rampRelease = release;
  }

  /** Returns the deployment with this table, in which equal neighbors form one range. */
  Deployment buildDeployment() {
    BindingTable.Builder table = BindingTable.newBuilder().setRampRelease(rampRelease);
    Binding.Builder range = null;
    Entry rangeEntry = null;
    for (Map.Entry<Cell, Entry> next : listEntries().entrySet()) {
      Cell cell = next.getKey();
      Entry entry = next.getValue();
      Integer lower = listVersions(cell.key().getStreamType()).lower(cell.version());
      if (range == null
          || !entry.equals(rangeEntry)
          || !range.getKey().equals(cell.key())
          || lower == null
          || lower != range.getMaxVersion()) {
        range =
            table
                .addBindingsBuilder()
                .setKey(cell.key())
                .setMinVersion(cell.version())
                .setRelease(entry.release())
                .setState(entry.state())
                .setMinLockedVersion(entry.minLockedVersion());
        rangeEntry = entry;
      }
      range.setMaxVersion(cell.version());
    }
    return deployment.toBuilder().setBindingTable(table).build();
  }
}
