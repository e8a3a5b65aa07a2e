package io.pinlog.server.release;

import com.google.common.collect.Lists;
import io.pinlog.api.ClusterMaps;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.NodeInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The order in which a node asks others for a JAR. */
final class ReleaseSources {
  private static final int NODES_PER_ROUND = 8;

  private ReleaseSources() {}

  /**
   * Returns the addresses to ask concurrently in each round: the source alone, the nodes that share
   * a group with {@code nodeId}, and only then the others. Only members are listed, whatever {@code
   * sourceAddress} a client has sent.
   */
  static List<List<String>> listSearchRounds(ClusterMap map, long nodeId, String sourceAddress) {
    Set<Long> peerIds =
        ClusterMaps.listHostedGroups(map, nodeId).stream()
            .flatMap(group -> ClusterMaps.listHostIds(group).stream())
            .collect(Collectors.toSet());
    List<String> sources = new ArrayList<>();
    List<String> peers = new ArrayList<>();
    List<String> others = new ArrayList<>();
    for (NodeInfo node : map.getNodesList()) {
      if (node.getNodeId() == nodeId) {
        continue;
      }
      if (node.getAddress().equals(sourceAddress)) {
        sources.add(sourceAddress);
      } else {
        (peerIds.contains(node.getNodeId()) ? peers : others).add(node.getAddress());
      }
    }
    Collections.shuffle(peers);
    Collections.shuffle(others);
    return Stream.of(sources, peers, others)
        .flatMap(addresses -> Lists.partition(addresses, NODES_PER_ROUND).stream())
        .toList();
  }
}
