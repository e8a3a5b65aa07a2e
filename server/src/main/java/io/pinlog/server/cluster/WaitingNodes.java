package io.pinlog.server.cluster;

import com.google.common.cache.CacheBuilder;
import io.pinlog.api.v1.NodeInfo;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The nodes that announced themselves to this one before a cluster existed. Thread-safe. */
final class WaitingNodes {
  private static final int MAX_NODE_COUNT = 4_096;

  /** Above the longest interval at which {@link MapSynchronizer} polls. */
  private static final Duration EXPIRY = Duration.ofSeconds(90);

  private final Map<String, NodeInfo> nodesByAddress =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_NODE_COUNT)
          .expireAfterWrite(EXPIRY)
          .<String, NodeInfo>build()
          .asMap();

  /** Returns the count of waiting nodes. */
  int addNode(NodeInfo node) {
    nodesByAddress.put(node.getAddress(), node);
    return nodesByAddress.size();
  }

  List<NodeInfo> listNodes() {
    return List.copyOf(nodesByAddress.values());
  }
}
