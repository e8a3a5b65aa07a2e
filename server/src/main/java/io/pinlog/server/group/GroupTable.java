package io.pinlog.server.group;

import io.pinlog.api.Slots;
import io.pinlog.api.v1.LedGroup;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The open replicas of a node, and the listeners for the groups that it leads. Thread-safe. */
public final class GroupTable {
  private final Map<Integer, GroupRuntime> groups = new ConcurrentSkipListMap<>();
  private final List<Consumer<List<LedGroup>>> listeners = new ArrayList<>();
  private volatile List<@Nullable GroupRuntime> groupsBySlot = new ArrayList<>();
  private volatile List<LedGroup> ledGroups = List.of();

  public @Nullable GroupRuntime findGroup(int groupId) {
    return groups.get(groupId);
  }

  public @Nullable GroupRuntime findGroupBySlot(int slot) {
    List<@Nullable GroupRuntime> table = groupsBySlot;
    return slot >= 0 && slot < table.size() ? table.get(slot) : null;
  }

  /** Returns a live view, in group ID order. */
  public Collection<GroupRuntime> getGroups() {
    return groups.values();
  }

  public List<LedGroup> getLedGroups() {
    return ledGroups;
  }

  synchronized void addGroup(GroupRuntime group) {
    groups.put(group.getGroupId(), group);
    indexSlots();
    group.getReplica().addStatusListener(_ -> publishLedGroups());
  }

  synchronized void removeGroup(int groupId) {
    groups.remove(groupId);
    indexSlots();
    publishLedGroups();
  }

  /** Call this after a replica's slots may have changed. */
  synchronized void refreshSlots() {
    indexSlots();
    publishLedGroups();
  }

  public synchronized void addListener(Consumer<List<LedGroup>> listener) {
    listeners.add(listener);
    listener.accept(ledGroups);
  }

  public synchronized void publishLedGroups() {
    List<LedGroup> current =
        groups.values().stream().flatMap(group -> group.createLedGroup().stream()).toList();
    if (!current.equals(ledGroups)) {
      ledGroups = current;
      listeners.forEach(listener -> listener.accept(current));
    }
  }

  /** A parent that lags still has its child's slots. The child has the higher ID, so it wins. */
  private void indexSlots() {
    @Nullable GroupRuntime[] table = new @Nullable GroupRuntime[Slots.COUNT];
    for (GroupRuntime group : groups.values()) {
      Arrays.fill(table, group.getSlots().getStart(), group.getSlots().getEnd(), group);
    }
    groupsBySlot = Arrays.<@Nullable GroupRuntime>asList(table);
  }
}
