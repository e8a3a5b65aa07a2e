package io.pinlog.core.placement;

import io.pinlog.api.Slots;
import io.pinlog.core.placement.PlacementModel.Group;
import io.pinlog.core.placement.PlacementModel.Node;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;

/**
 * Balances the preferred leaders. A leadership can only pass to a replica of its group, so a node
 * of high weight may reach one of low weight only through a chain of groups of equal weight.
 */
final class LeaderAssignment {
  private static final int MAX_SEARCHED_NODES = 64;

  /** A plan starts no further chain once it changes the leaders of this many slots. */
  private static final int MAX_CHANGED_SLOT_COUNT = Slots.COUNT / 64;

  private LeaderAssignment() {}

  static void balanceLeaders(PlacementModel model, Predicate<Group> changeable) {
    // For each capacity, the node that would be the best target.
    Map<Integer, Node> lightestNodes = new HashMap<>();
    model.nodes.values().stream()
        .filter(node -> node.target)
        .forEach(
            node ->
                lightestNodes.merge(
                    node.capacityPercent,
                    node,
                    BinaryOperator.minBy(Comparator.comparingLong(other -> other.leaderWeight))));
    int changedSlotCount = 0;
    for (Group group : model.groups) {
      if (changedSlotCount < MAX_CHANGED_SLOT_COUNT && changeable.test(group)) {
        Node leader = group.replicas.getFirst();
        // Moves change the leaders too, so a node is balanced once its moves have ended.
        if (leader.operationCount == 0
            && lightestNodes.values().stream()
                .anyMatch(node -> leader.shouldPassLeadership(group.weight, node))) {
          for (Map.Entry<Group, Node> link : findChain(group, changeable).entrySet()) {
            model.selectLeader(link.getKey(), link.getValue()::equals);
            changedSlotCount += Slots.countSlots(link.getKey().info.getSlots());
          }
        }
      }
    }
  }

  /** Returns the new leader of each group in the shortest chain that starts with {@code first}. */
  private static Map<Group, Node> findChain(Group first, Predicate<Group> changeable) {
    Node source = first.replicas.getFirst();
    Map<Node, Group> incomingGroups = new HashMap<>(Map.of(source, first));
    Queue<Group> queue = new ArrayDeque<>(List.of(first));
    while (!queue.isEmpty() && incomingGroups.size() < MAX_SEARCHED_NODES) {
      Group group = queue.remove();
      for (Node node : group.replicas) {
        if (!node.target
            || node.operationCount > 0
            || incomingGroups.putIfAbsent(node, group) != null) {
          continue;
        }
        if (source.shouldPassLeadership(first.weight, node)) {
          return traceChain(source, node, incomingGroups);
        }
        node.groups.stream()
            .filter(next -> next.weight == first.weight && next.replicas.getFirst().equals(node))
            .filter(changeable)
            .forEach(queue::add);
      }
    }
    return Map.of();
  }

  private static Map<Group, Node> traceChain(
      Node source, Node target, Map<Node, Group> incomingGroups) {
    Map<Group, Node> newLeaders = new LinkedHashMap<>();
    for (Node node = target; !node.equals(source); ) {
      Group group = Objects.requireNonNull(incomingGroups.get(node));
      newLeaders.put(group, node);
      node = group.replicas.getFirst();
    }
    return newLeaders;
  }
}
