package io.pinlog.cli.cluster;

import io.pinlog.api.PinlogException;
import io.pinlog.api.v1.ClusterMap;
import io.pinlog.api.v1.ErrorCode;
import io.pinlog.client.ClusterClient;
import io.pinlog.client.Futures;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code pinlog cluster permit-stop}. */
@Command(
    name = "permit-stop",
    description =
        "Wait until the nodes can stop without taking a partition's majority, and reserve that.")
public final class PermitStopCommand extends NodeChangeCommand {
  @Option(names = "--cancel", description = "Return the permits. A restart does that too.")
  private boolean cancel;

  record PermitJson(List<String> nodeIds, boolean permitted) {}

  @Override
  protected void changeNodes(ClusterClient cluster, ClusterMap map, Set<Long> nodeIds) {
    createPoller(cluster)
        .waitUntilDone(
            _ -> requestPermits(cluster, nodeIds),
            cancel ? "The permits may remain" : "Do not stop the nodes");
    printResult(
        new PermitJson(formatNodeIds(nodeIds), !cancel),
        describeNodes(map, nodeIds, cancel ? "has no permit" : "may stop"));
  }

  /** Returns the refusal, if any. */
  private Optional<String> requestPermits(ClusterClient cluster, Set<Long> nodeIds) {
    try {
      Futures.await(cluster.setStopPermitted(nodeIds, !cancel));
      return Optional.empty();
    } catch (PinlogException e) {
      if (e.getCode() != ErrorCode.CONFLICT) {
        throw e;
      }
      return Optional.of("the permit: " + e.getFailure().getMessage());
    }
  }
}
